# Bug 2300: a host was undrained while another of its items fired

**Found by** a model-run tester, on real processes.

**How it showed.** A host was drained for one disk. A second failed, and a `rate` rule blocked its drain. When the first recovered, the host went back into service.

**Cause.** The undo looked at its kind's other items only if they had an action in force.

**Fix.** `Effects._another_item_ails` reads every item's symptom, and a firing series that lacks the label. The wait pages after a minute. `Aftercare` wakes a waiting undo whenever its target's levels change.

**Test.** `tests/runbooks/test_undos_and_retries.py`.

**Cost.** Not timed. A host stays drained, with a page, if a series that fired then vanishes.
