# Bug 419: a stalled rollout's loan shut a Job out of its own room

**Found by** a model-run tester of the fixes, on a real control plane. The fix of bug 348 caused it.

**How it showed.** Beside a rollout whose new pods never became ready, a throttled namespace's Job got 0 of its 2 pods, with no page.

**Cause.** The admission policy compared all of the namespace's pods, borrowed ones too, with the throttle's own limit.

**Fix.** It reads a limit of its own. Once no loan has been made for 30 s, tending raises that by the pods which rollouts have borrowed. Raising it at once
would give others the room of each old pod until the next look, in every healthy rollout.

**Test.** `test_a_stalled_rollout_leaves_other_pods_their_own_room` in `tests/actuators/kubernetes/test_throttles.py`.

**Cost.** Other pods can wait for as long as a rollout moves, and 30 s more. When a stalled rollout goes on, they can take the room of its surge, once. It makes one more write for each stall.
