# Bug 700: a recovery on a short-lived instance freed no budget

**Found by** a model-run engineer, who traced seed 304 `blinks` of `tests.check.rehearsed`. A model-run tester repeated it on real processes.

**Cause.** An action with no undo counts until its symptom has gone. A new instance's healthy run changes no state, so the gate finds it only by looking, at intervals of up to ten seconds.
The instance left between two looks, and its target then had none to show anything.

**Fix.** Before a patch, a shard reads those needs of its services that await a run (`Shard.before_patch`).

**A failed attempt** recorded the recovery at once. But a patch can still be refused, and separate shards never hear of that one, so the test of layouts found that they differed.
The look now changes nothing until the patch is followed.

**Test.** `tests/gate/actions/test_brief_recoveries.py`.

**Cost.** One more reading of each waiting need that a patch names. Not timed.
