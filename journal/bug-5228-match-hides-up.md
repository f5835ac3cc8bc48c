# Bug 5228: `match` hides `up`, so a sum clears while its target is down

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A real Prometheus added `cluster=prod` by `metric_relabel_configs`, which does not apply to `up`. Under `match cluster=prod`, a tenant was unthrottled with no page while its noisy pod's `up` was 0. With the label on the targets, the throttle stayed.

**Cause,** by reading. `Query._own_up` adds the match to `up`, so no target seems down. Nothing checks that a feeding target has an `up` at all.

**Fix.** That of [bug 5014](bug-5014-an-undo-with-no-recovery.md#when-no-up-can-vouch-for-a-sum). The series match no `up` under the `match`, so the undo pages and waits for a person. Reading `up` without the `match` was not built, since another cluster may have a target of the same `job` and `instance`.

**Test.** `test_an_up_that_the_match_setting_hides_vouches_for_nothing`. **Cost.** Put the match's label on the targets to keep such undos automatic.
