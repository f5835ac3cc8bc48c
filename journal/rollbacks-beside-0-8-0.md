# Rollbacks beside 0.8.0, after the fixes of verdicts

Each fix of a wrong rollback adds doubt, and doubt can cost a right one. So `benchmarks/causes.py --seeds 57001-57012` was run once on each side, on its simulated clock.
The new side had the fixes of bugs 2073, 2250, 821 and part of 355.

| | 0.8.0 | after |
|---|---|---|
| Innocent deploys rolled back | 0 of 231 | 0 of 231 |
| Guilty deploys missed | 4 of 77 | 4 of 77 |
| Right, of all rollbacks | 116 of 116 | 116 of 116 |
| p99 of those taken | 15.31 s | 15.31 s |

Its workload has no notices without a time and no rates, so it shows only that ordinary rollbacks are unchanged.

**One function for every stay** was proposed, in place of the rules in `evidence/deploys/verdicts.py`, and was not built. The wrong rollbacks had their causes before a stay is judged:
in a notice's date, a window, or a standard that changed. The seeded tests for these are beside their fixes, and `tests/evidence/histories.py` has the one for delays.
