# Bug 700: a recovery on a short-lived instance frees no budget

**Found by** a model-run engineer, who traced seed 304 `blinks` of `tests.check.rehearsed`. **Open.** The gate errs by not acting.

**Cause.** An action with no undo counts until its symptom has gone. The host's only instance left, and a new one was listed from 24.5 s to 28.5 s. It sent a whole healthy run at 27 s.
That changes no state, so the gate finds it only by looking, at growing intervals (`_next_reading` in `gate/shard/partition.py`). It looked at 25.4 s, and next after the instance had left.
The host then had no instance to show anything, so the place stayed taken, and two other needs were blocked. An instance that outlives its run by ten seconds is always seen.

**A fix** would read the needs that await a recovery before a patch forgets their instances.

**Test.** `tests/known_bugs/test_disagreements.py -k 700`, an expected failure.
