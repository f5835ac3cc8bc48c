# Bug 624: instances that never reported make a failing version look well

**Found by** a model-run engineer, on seed 302 `instances` of `tests.check.rehearsed`. The gate rolled back to a version that had fired on two of three pods. 0.7.0 does the same.

**Cause.** An instance with no sample counted as well, unless every other sample was bad and the version had a date. Three kinds of them reached the count:

| silent | now |
|---|---|
| An instance that really ran the version | In doubt, if any other of that version fired or is in doubt. The version is unknown if that would decide |
| An entry of `hosts` that pods had replaced before it reported | Not counted |
| A pod that passed in place to the next version and back. Its old samples made it count twice (seed 302) | Counted once |

**Options.** Leaving all silent instances out would call two failing, one well and two silent "failing", and go back past a version that may have been good.
Doubting them always would page for one well instance and three silent, where nothing speaks against the version. A first try doubted them only beside an instance that had fired,
and otherwise left them out. It was dropped on reading: a verdict could be "well" while bad samples were still on their way, and it needed a second count.

**Test.** `tests/gate/deploys/test_silent_instances.py`, and eight of the wrong seeds below in `tests/evidence/test_any_order.py`.

**Cost.** A version with a failing instance and enough silent ones now pages where it was gone back to.

The generated histories could not show the bug, since a version's instances were all silent in them or none was. Their option `silence` now mutes some of one version's.
From `python -m tests.evidence.histories FIRST LAST 120 [silence]`, on fresh seeds:

| seeds | | right | wrong | paged | late |
|---|---|---|---|---|---|
| 910000 to 911500 | Before and after | 1,492 | 0 | 5 | 3 |
| 920000 to 921000, `silence` | Before | 948 | 48 | 3 | 1 |
| | After | 995 | 0 | 4 | 1 |
| 921000 to 924000, `silence` | After | 2,985 | 0 | 10 | 5 |

None was missed in silence. A page counts as right where half of a version's instances were silent and the others had errors. The other pages were not traced.
