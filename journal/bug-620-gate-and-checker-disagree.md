# Bug 620: the gate and the checker read some random histories differently

With 622. Found by a model-run engineer, on fresh seeds of `tests.check.rehearsed`. Both are open, and five of the seeds of 620 and 622 have expected failures in `tests/known_bugs/test_disagreements.py`.
The checker was not loosened for either.

| bug | seed | what happens |
|---|---|---|
| 620 | 108 `rivals` | The inventory names v1 after a notice of v2, and then a late notice dates v1 before v2. The gate takes the inventory to have lagged. The checker counts a second deploy of v1, and so wants another `to` |
| 622 | 302 and 305 `instances`, 304 `blinks`, 302 `bare`, 305 and 205 `rivals` | Not traced. Two are rollbacks that the checker calls look-alikes, one is a budget that it finds used up, and three are needs that it finds neglected. All but the last two also occur with 0.7.0's gate and checker |
