# Bug 499: a debt outlives the retraction of all its samples

**Found by** a model-run tester, on real processes.

**How it showed.** A host's series fired, recovered, and fired again on its last three samples before an upgrade. After the `lost` page its drain was undone and all its samples were retracted, as the manual says.
The page went on, and the host was not drained when it failed again.

**Cause.** `_retract_from` in `evidence/retraction.py` makes a row owe again if its recovery is retracted, even if the firing before that is retracted too.

**Fix.** The debt comes back only if the range begins after that firing. The row's trace gives its position, or an earlier one where stretches were merged, so a doubt keeps the debt.

**Test.** `test_a_recovery_is_not_owed_again_if_its_firing_is_retracted_too`, in `tests/evidence/test_debts.py`.

**Cost.** Five stretches are read for each row whose recovery is retracted.
