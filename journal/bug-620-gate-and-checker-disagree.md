# Bug 620: the gate and the checker read some random histories differently

With 622. Found by a model-run engineer, on fresh seeds of `tests.check.rehearsed`. Every seed that still disagrees has been traced, and has an expected failure in
`tests/known_bugs/test_disagreements.py`. In none of those does the gate take a wrong action. The checker was not loosened for them. Times are seconds into the run.

| bug | seed | whose | what differs |
|---|---|---|---|
| 620 | 108 `rivals` | The checker's | v2 has a notice at 8, the inventory names v1 at 62, and a notice that comes at 88 dates v1 at 7. The manual lets the inventory lag by 15 minutes, so the gate rolls v3 back to v2. The checker allows that lag only if the notice came first. It counts a second deploy of v1, and wants v1 |
| 620 | 107 `items` | The checker's | A series falls silent at 364, so the gate cancels its action as the round ends, and refuses a person's cancellation at that position. The checker sees a veto. Allowing both whenever the symptom has gone was tried, and let the planted `an_inventory_edit_forestalled_a_veto` through. It should go by the order's answer |
| 622 | 305 `instances` | The checker's | The inventory names v0 again at 326, and v6 comes at 329. Only two of the four pods are on v0, so the gate makes up the number with two that left at 308, failing. Patches may be two minutes late, so it calls v0 "no better". The checker tries no pod that left before 326, and objects to the look-alike. This seed has since come to pass, for no reason that was traced, so only the next is an expected failure |
| 622 | 108 `holes instances` | The checker's | The same: the inventory names v3 from 374 to 384, when no pod runs it. The gate judges it by its last three pods, which left from 266 to 292, and of which two were failing |
| [700](bug-700-a-brief-recovery-frees-no-budget.md) | 304 `blinks` | The gate's | It misses a recovery on an instance that was listed for four seconds, and keeps a place in a budget |

In the two look-alikes the checker demands no rollback either. Whether such old pods should make a version "no better" or only unknown is a matter of judgement: neither leads to an action.

Closed:

| seed | how |
|---|---|
| 108 `holes instances`, and so bug 622 | It passes since the checker's fixes for bugs 896, [897](bug-897-untraced-histories.md) and 902 |
| 302 `instances` | The gate's, and a wrong action: [bug 624](bug-624-silent-instances-dilute-a-verdict.md) |
| 205 `rivals` | The gate's: [bug 653](bug-653-veto-outlasts-a-recovery.md) |
| 305 `rivals`, 302 `bare` | They no longer occur, and were never traced. The history of the second has changed |
| A look-alike in the simulator's upgrade test | The checker's. It called a version failing that only the inventory had told of, and whose every sample was healthy. The condition still fired for the version before. The checker now demands the rollback there |
| 422 | The checker's. Four replicas vote no before the run is whole, so the decision lists them under `others`. The checker knew a dismissal only by its `supporters`, and wanted a decision before the review was due. It now knows both, and `test_overturning.py` has the case |

## The fix of 620

A late notice now explains the inventory's next version, if that names the same version within 15 minutes. The record of 108 `rivals` had three violations, and has none.

The record of 107 `items` lacks the order's answer, so the checker cannot go by that. It leaves the veto open only if one of the target's series fell silent at that very log time, and the premises no longer hold.
That record had one violation, and has none. Both tests are now in `tests/check/test_recorded.py`.

Seeds 7100 to 7111, plain and with `rivals` and `holes`, give the same counts before and after this fix and that of bug 686: 411 required actions, 4 missed, and the three violations of [bug 1150](bug-1150-two-histories-with-rivals.md).
