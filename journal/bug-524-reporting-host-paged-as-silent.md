# Bug 524: a threshold edit pages that a reporting host has stopped reporting

**Found by** a model-run tester who recorded a cluster under operations. A host was drained at 12 errors, and the threshold went from 10 to 20.

**Cause.** The page took every unknown condition for silence. A condition is also unknown after an edit, a retraction or a gap, for as long as the values lie between its thresholds.

**Fix.** A level is blind only if the samples have stopped. Otherwise it is *unsettled*, and a drained host that stays so for 60 s pages `unsettled under KIND`.
No page at all would have been true too, but the host would then stay drained with nobody told.

**Tests.** `tests/gate/actions/test_unsettled_targets.py`.

**Cost.** An unsettled need is read again every 10 s, and a blind one of a kind with an undo every 30 s, because samples between the thresholds change no state.
