# Bug 2302: an emptied host is never undrained

**Found by** a model-run tester. A regression, from 2044's fix. It is open.

A host's instances fail, and a host kind with no undo restarts its runtime. The host is then drained for its hardware, and its instances move away. Once the hardware is well, the undrain waits for the restart's symptom to go, which no sample can show while the host is empty. It pages. A restart whose labelled series has vanished holds an undrain up too.

**Promise.** A drained host is returned once its symptom clears. docs/policy.md now says that such an action holds the undo up until its symptom has gone, but here that cannot happen.

**Cause.** `Effects._keeps_the_host_out` (gate/arbiter/effects.py:100) blocks while the other action is in force, and `Aftercare._is_spent` keeps it in force while its symptom is unobserved.

**Runs.** 2 of 2 on real processes, one of them watched for 100 s. The host is undrained on 0.8.0, and with no restart.

**Test.** `tests/known_bugs/test_undos_and_retries.py`, as an expected failure.
