# Bug 517: a veto that a recovery ended stays ended when that recovery is retracted

**Found by** a model-run tester who read the open bugs for their mechanisms. A broken exporter read 0, a person retracted that, and the host that they had spared was drained.

**Cause.** An ended veto was forgotten.

**Fix.** The last 4,096 ended vetoes are remembered, each with the positions between which its recovery lies. So is one that was never cast because the symptom seemed gone already.
A retraction that reaches into those restores the veto (`gate/hindsight.py`), unless the series' traces prove a healthy run after it (`evidence/recoveries.py`).

**Options.** Restoring at every overlap is simpler, but retracting the first three of a hundred healthy samples would then hold back the action for a later, real fault.
Restoring before the arbiter has heard the step's levels misses a recovery that comes just before its retraction.

**Tests.** The last part of `tests/gate/orders/test_end_of_a_veto.py`.

**Cost.** Work only at a retraction. A trace keeps five stretches, so after much flapping it may no longer prove a run, and the veto then errs by standing.
