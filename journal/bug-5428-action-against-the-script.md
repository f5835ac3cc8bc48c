# Bug 5428: an action against the benchmark's script was never retraced

It is a part of bug 5016, and item 13 of [the admitted failures](admitted-failures.md).

**Found by** a model-run reading of the journal. One of 3,455 actions, in a run of 0.6.0 at twice the fleet, was a rollback that was right by the log and against the script.
Its entry blamed a rollout's patch that overtook the samples before it, when acknowledgements lagged by seconds. [Bug 152](bug-152-samples-after-their-instances-left.md) fixed that cause, and one seed with a lag of 5 s tested it.

**Staging.** `stories_rolled_back_wrongly` in `tests/fleet/test_scripted_rollbacks.py` plays the fleet's script to the real gate and replicas, with the samples late. It was run on seeds 1 to 12, with lags of 2, 5, 10 and 20 s.
Each of the 48 runs had a right rollback, and none had a wrong one. So nothing was changed.

**What that does not show.** The original's record was not looked at, and the run at twice the fleet was not repeated. So its cause is still inferred.
