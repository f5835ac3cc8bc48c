# Bug 2439: the gate and the checker disagree on some random histories

**Found by** model-run fixers and testers, in rehearsals. The first six are traced. Three later ones were [settled for 0.10.0](teaching-the-checker-the-rules-of-0-10-0.md#the-disputed-histories).

## The six

| `python -m tests.check.rehearsed` | the checker said | who was wrong |
|---|---|---|
| 39 and 49, with `rivals labels instances` | An action goes against a veto | The checker. Every series had recovered, but a retraction had left one in doubt, and it ended a veto only on a sure recovery |
| 48, with the same | Two undos are missed | The checker. It asked whether an emptied host had come back from its first reboot, and not from its last |
| 48 | An outcome is wrongly `unknown` | The gate: [bug 2671](bug-2671-an-outcome-on-a-stale-reading.md), which is open |
| 33, with the same | A need is taken for a look-alike | The checker. The old version had failed on another rollback's condition, and was in doubt on this one's. No rollback was due either way, and the gate means to call that no better |
| 307, with `instances` | A need is never decided | The gate: [bug 2670](bug-2670-a-widened-budget-wakes-nobody.md) |
| 6, with `items instances` | An action stays pending | The rehearsal. The gate ignores a claim while a call about a namesake is on its way, and only real executors sent it again |

The first guess, that `World.retract` tried a recovery against too many retractions, was wrong. One more history led to [bug 2672](bug-2672-a-restored-veto-never-ends.md), in the gate.

**The checker now** lets a veto end if the whole history reads clear after a healthy run, and only doubts beside a retraction say otherwise. It does not require that. If that run is retracted too, the veto stands again.
To end it whenever the symptom *may* have gone would have passed a gate that restores no veto, since a retraction leaves just that doubt.

**Tests.** `tests/check/test_traced_histories.py` has a small story for each of the checker's three, and wrong gates beside them. `tests/replay/test_namesakes.py` has the rehearsal's. Each failed before.

## Counts

The old checker and the new judged the same 204 histories: seeds 0 to 29, 33, 39, 48 and 49, in six mixes of `rivals`, `labels`, `instances`, `items`, `ladders` and `blinks`.
The new one also has the tighter checks of [bug 2122](bug-2122-lenient-checks.md#what-was-tightened-later).

| | before | after |
|---|--:|--:|
| Cases judged | 1,203,356 | 1,203,346 |
| Actions required | 4,493 | 4,488 |
| Histories with a violation | 12 | 3 |

The five are undos on hosts that had been taken out repeatedly by a kind with no undo. Seven histories lost an objection to a veto, of which only the two above were read.
Every planted bug and doctored record in `tests/check` is still caught.

## The three later ones

In each the gate withholds an action that the checker requires. None was run on real processes, and no fix was tried.

| seed | how far it was traced |
|---|---|
| 35, with `rivals` | An undo waits for a kind with no undo, whose level has kept `leavers_heard` since an edit of the policy |
| 39, with `rivals ladders instances blinks` | A person undid an action whose symptom had gone. The host left and returned, and the gate then had a veto |
| 9, with `items instances` | A rollback is not taken for 20 s, beside repeated actions on the service's instances |

A seed's course changes with the gate, so each of these now has a scripted test.
