# Bug 406: a recording rule's lingering errors rolled back a healthy hotfix

**Found by** a model-run tester of the clients and connectors, on real processes.

**How it showed.** v2 failed under a hold, and v3 was healthy. The rule went on averaging v2's errors, and v3 went back to v1. 0.6.0 does the same.

**Cause.** The five minutes' wait began only when a name returned with another listed version. Prometheus discovery lists none, and nor do `hosts`.

**Fix.** The ledger keeps an `Echo`: when the rule began to fire, and until when it may linger. It is made when a failing pod with no version leaves, and
counts once its name returns, for any deploy after it fired. So the notice may come before the patches or after, and a restart on the same version delays nothing.
For `hosts` the notice makes it, if a rule shows enough of them failing for a rollback. The ledger now keeps 256 such pods, where it kept 16.

**Tests.** The two `test_a_rules_errors_linger_on_*` in `tests/gate/deploys/test_rollouts.py`.

**Cost.** In these shapes a bad hotfix is rolled back five minutes later, and `deploy too soon` pages meanwhile. The ledger has one more optional field.
A notice of a service that lists `hosts` takes one more pass over them. That was not timed.

**A rule by host.** If the rule is `by (service, node)`, the errors also passed to pods with new names on the same hosts. To match every successor by
host would have delayed rollbacks under a rule by pod. A frame already marks a sample that names no instance, so the fold now keeps that mark
in the row (`BY_HOST`), and the ledger calls such a pod by its host. Its successor may come in the same patch, a later one or an earlier one.
`tests/gate/deploys/test_samples_by_host.py` holds it. One such successor is enough to make the whole version wait five minutes, as with a StatefulSet.
