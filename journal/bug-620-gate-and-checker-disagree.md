# Bug 620: the gate and the checker read some random histories differently

With 622. Found by a model-run engineer, on fresh seeds of `tests.check.rehearsed`. Both are open, and five of the seeds of 620 and 622 have expected failures in `tests/known_bugs/test_disagreements.py`.
The checker was not loosened for either.

| bug | seed | what happens |
|---|---|---|
| 620 | 108 `rivals` | The inventory names v1 after a notice of v2, and then a late notice dates v1 before v2. The gate takes the inventory to have lagged. The checker counts a second deploy of v1, and so wants another `to` |
| 622 | 302 and 305 `instances`, 304 `blinks`, 302 `bare`, 305 and 205 `rivals` | Not traced. Two are rollbacks that the checker calls look-alikes, one is a budget that it finds used up, and three are needs that it finds neglected. All but the last two also occur with 0.7.0's gate and checker |

Traced since:

- **302 `instances` is the gate's fault, bug 624.** The old version fired on two of three pods, and the verdict was "failing". A fourth pod of that version was then listed for half a second,
  two seconds after the deploy, and never reported. The verdict counted it, two of four is no majority, and the gate rolled back to a failing version.
  The expected failure for 624 shows the same dilution by entries of `hosts` that never reported, and that pods had replaced.
- **205 `rivals` looks like the gate's too.** A veto stays after a healthy run at position 4740, some time after a false recovery was retracted. It errs by not acting.
- **302 `bare`** no longer occurs, since its history changed. Seed 422 with no option has a neglected need after a dismissal, and is not traced.
- **A look-alike in the simulator's upgrade test was the checker's fault, and is fixed.** It called a version failing that only the inventory had told of, and whose every sample was healthy.
  The condition still fired for the version before. The checker now demands the rollback there.
