# Bug 186: what is a deploy, or progress, was misjudged in three ways

**Found by** the model-run tester of Kubernetes, with those of users' reports and of acting.

**How it showed.** A canary's restart and then an old pod's renewed the window for a rollback. Upgrading Kubernetes from 1.33 to 1.34 was a deploy of
each workload with an ephemeral volume. And the label of an old rollback hid a person's later deploy of the same version.

**Cause.** Progress was counted from the fewest ready pods since the last. The digest included nulls, which 1.34 no longer writes. The label named only two versions.

**Fix.** Progress needs more ready new pods than before at that size, and none is made while the rollout waits for a person.
The digest leaves nulls out, and a template keeps the name that 0.6.0 recorded for it. The label also has the number of
the revision that was left, and a version that returns gets a higher one.

**Tests.** `tests/discovery/test_what_is_a_deploy.py`. The three cases pass on real control planes.

**Cost.** The label's value is longer, and one from 0.6.0 hides nothing. An upgrade of Kubernetes that added a default to every template would still
be a deploy. Nothing was timed.
