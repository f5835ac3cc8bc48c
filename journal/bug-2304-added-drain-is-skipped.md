# Bug 2304: a ladder climbs past a drain that an edit added

**Found by** a model-run tester. A regression, from 2043's fix. It is open.

A host has had `restart` and `reset`, which did not help. One edit adds `drain_host` before them and `power_cycle` after them. Once that is live, the host is power-cycled with no drain, although a person cancelled the drain that awaited approval, or a budget blocks it. Neither policy has a power cycle without a drain.

**Promise.** A step that is added in mid-episode is taken too, and a ladder halts if a person cancelled a step or a drain is not wholly in force (docs/ladders.md).

**Cause.** `Standings.halt` (gate/arbiter/targets.py:342) finds faults only in steps that have a trial. An earlier lasting step that was never taken has none, and nor has one that was cancelled while pending. The checker's `Trials._is_halted` has the same gap.

**Runs.** 2 of 2 with the cancel and 1 of 1 with the budget, on real processes. With the cancel, there is no power cycle on 0.8.0, or if the fault begins after the edit.

**Test.** `tests/known_bugs/test_undos_and_retries.py`, as an expected failure.
