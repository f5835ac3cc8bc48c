# Bug 987: `scale` with `by: -1` takes 12 replicas to 3

**Found by** [a model-run tester](tests/testing-holds-retention-and-verbs.md), on a real API server. It was in no release.

**Cause.** The new count was cut to `max` in either direction. So the replicas that a person had added beyond `max` all went in one step.

**Fix.** Only the bound in the direction of the step applies.

**Test.** `test_a_scale_down_from_above_its_max_takes_only_its_step`, in `tests/actuators/kubernetes/test_verbs.py`.

**Cost.** A count that was above `max` may stay above it.
