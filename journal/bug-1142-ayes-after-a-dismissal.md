# Bugs 1142 and 1161: the checker required actions that the gate rightly withheld

**Found by** model-run reviews of the checker's objections.

**1142.** Four noes dismissed a need, and five ayes came later. The checker counted them all together. A slot that closes in time with no action now excuses the miss, if the votes in the log by then had four noes and a majority.

**1161.** An approval ran out by the time of a stop's own entry. The checker applied the stop first, and saw no veto. It now goes by the controls from before that entry.

**Tests.** `tests/check/test_withheld_actions.py`. In `test_misses.py`, a dismissal by three noes still fails. [The counts](bug-2122-lenient-checks.md#seeds) of required actions are the same.
