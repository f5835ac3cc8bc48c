# Bug 2630: a target remembers only the last action that someone undid

**Found by** a model-run tester as a lead, and then shown on real processes with a Kubernetes control plane.

**How it shows.** Two kinds throttle a tenant, and someone deletes the quota. Both are vetoed. One symptom goes and the other lasts, and whether `reverted` pages depends on which kind was noticed last. If it does not, the tenant stays unthrottled and nobody is told.

**Cause.** `TargetState.undone` held one action. `Lifecycle._end_force` replaced it with the next, or with nothing if that was a person's.

**Fix.** It holds one for each kind and item, until that one's symptom has gone. The upgrade from 0.8.0 wraps the one that it stored.

**Test.** `tests/gate/actions/test_several_reverted.py`. The run on real processes had no page 70 s after the quota went, and now has it.

**Cost.** One page for each such kind. Not timed.
