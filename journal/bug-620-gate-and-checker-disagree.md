# Bug 620: the gate and the checker read some random histories differently

With 621 and 622. Found by a model-run engineer, on fresh seeds of `tests.check.rehearsed`. All are open, with expected failures in `tests/known_bugs/test_disagreements.py`.
The checker was not loosened for any.

| bug | seed | what happens |
|---|---|---|
| 620 | 108 `rivals` | The inventory names v1 after a notice of v2, and then a late notice dates v1 before v2. The gate takes the inventory to have lagged. The checker counts a second deploy of v1, and so wants another `to` |
| 621 | 1 `blinks`, 3 and 205 `rivals` | A deploy resets a condition, and that ends a veto on another kind than a rollback, though every sample is bad. The agent then acts against the person. The manual says that samples must show a recovery. The checker objects only when one of the series is in doubt. The default policy has no such kind |
| 622 | 302 and 305 `instances`, 304 `blinks`, 302 `bare`, 305 `rivals` | Not traced. Two are rollbacks that the checker calls look-alikes, one is a budget that it finds used up, and two are needs that it finds neglected. All but the last also occur with 0.7.0's gate and checker |
