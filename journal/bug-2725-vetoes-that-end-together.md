# Bug 2725: of several vetoes that one recovery ended, only the first went

**Found by** the model-run fixer of bug 2701, in one process.

**How it showed.** A host had vetoes for three mounts, which recovered together. Two vetoes stayed, and would have held back the action for the next fault.

**Cause.** `Vetoes` lists a need's vetoes and ends them one by one. Ending the first notes on the others that they outlasted it. `Controls.lift` then compared whole records, and did not know them. The same loop ends vetoes when a person acts or a target leaves. No release had this.

**Fix.** `Controls.lift` knows a record by its position and its order.

**Test.** `tests/gate/orders/test_vetoes_that_end_together.py`. On five real processes, two of three vetoes stayed before the fix and none after, in one run each.

**Cost.** None expected. Not timed.
