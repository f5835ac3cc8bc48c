# Bug 2122: the chaos tests ignored missed actions, and some checks were eased

With bug 2475. **Found by** a model-run reading of the tests' history. The reviewer below is model-run too, and wrote none of the eased checks.

## The chaos tests

They ignored `NEED_MET`, `MISS_PAGES` and `SCRIPTED`, for fear of a busy host, and the tests of `bench` ignored the first. To see what a busy host does, their runs were pinned to few cores, at a load of 25 to 77.

| run | first acknowledgement after `restart all` | least time to spare for an action |
|---|--:|--:|
| The four with no restart, on two cores | | 14.6 s |
| The two with one, on two cores | 11.8 and 12.1 s | 13.4 and 0.5 s |
| The same, on one core | 23.8 s in one | `WRITES_RESUME` fails in both, as it always would have |

So only the start is at risk. It takes about 25 core-seconds, and the fault ends as the processes are launched. That would also explain the earlier runs that acknowledged nothing for 20 s.

**Fix.** Any violation fails those tests. After `restart all` alone, the start has 15 s, and an action has 15 s from the first acknowledgement. The checker and `galewatch chaos` grant no such time.
Ending the fault once the machines are ready was rejected, since it would have eased `WRITES_RESUME`. **Test:** `tests/chaos/test_verdicts.py`.

These runs are too short for `MISS_PAGES` to arise.

## The 91 fewer required actions

Nobody recorded which histories those were. So 60 were made with the gate of be06bb25 (seeds 0 to 11 of five mixes of `items`), and judged by its checker and its parent's: 611 required, against 632.
Six are new, and 27 went. All 27 are undos.

| how many | what the log shows |
|--:|---|
| 24 | The unit never had a series of its own under the undo's signal. Twenty had only other units' or none, and four also an unlabelled one. Taking those was bugs 882 and 883 |
| 1 | Its only series was of an instance that had left. It was required, and taken, once that returned |
| 2 | The gate took them anyway. Why they ceased to count as required was not traced |

So the old checker was wrong, and the change hid no miss here. The newer one objects to one miss in those 60, which was not traced. Today's gate and checker agree on all 60 seeds.

## Seeds

`test_unanimous.py` has its 600 seeds again, and passes. Seeds 200 to 211 and 305 of `rivals`, 302 `bare` and 100 `items ladders instances` are in `test_random_policies.py`, where 305 `instances` was already.
They cost about five core-minutes. A seed's course changes with the gate, so this does not show why 208 and 209 once failed.

**Bug 2475.** Seed 206 failed, and the checker was wrong. A host had two drains, and the failing instances behind one of them left. With no series, "clear on all" was true, so the checker required the other's undo.
The gate rightly waits, and pages. The checker no longer takes the departure of the last unwell series for a sure recovery.

Seeds 200 to 207, plain and with `rivals` and `instances`, require 350 actions before the fixes of bugs 1090, 1142, 1161 and 2475, and 349 after. The one is that undo.

## Checks that were eased since 0.8.0

| check | verdict |
|---|---|
| `test_pools.py` | A member is unready again, and the gate keeps the other's host |
| Plain `keep` in the restore simulation | It has 14 seeds for 6, since 30% of services stand alone where 70% did |
| `test_sliced_votes.py` | It names the action and the undo that must come |
| `test_partial_targets.py` | **It hid a bug.** Without notes, all 80 seeds end with other labels than a whole list gives, even ten minutes later. That looks like bug 2210. They now run without notes too, on everything but labels |
| `test_own_series.py` | Right. A symptom lasts while any premise fires, and the case that must be `unknown` remains |
| Fences of namesakes (read only) | A fence may only rise, from one attempt to the next, and only if another target of that name has an action. It is a little loose, since that action may be a later one |
| Stale lifts (read only) | It takes more of them for refused, so it forbids more actions, and requires none under such a hold |
| Joint symptoms (read only) | Still looser: either rule is allowed until the symptom has surely come |
| `Trials._wants_page` (read only) | Right where the gate may have ended the episode. But `may_be_over` is never taken back, so one doubtful moment waives that step's page. Still looser |

Not reviewed again: the throttle test's wait, the limits of `test_pace.py`, and older allowances of the checker and the simulator.

## A second review, of these changes

It is model-run, by one who wrote none of them. It read the changes against the manual and ran their scripted tests, but not the random histories or the counts.

| change | was the old check wrong? | is the new one as strict as the manual allows? |
|---|---|---|
| `verdicts.kept` | Yes: it ignored three checks | Nearly. After `restart all`, the first acknowledgement stands for a majority being up, though it may come later. So an action may take 30 s from the launch |
| `_was_dismissed` | Yes: four noes dismiss a need, and a later majority does not undo that | Yes. It needs both the decision and the votes, and a page is still owed. A miss is excused even if all four then say yes, but so it is with no dismissal, as a wrong vote |
| `_went_unapproved` | Yes: the approval had run out before the stop | Yes. Only the stop's own entry is judged otherwise |
| `inspect_at_rest` | Yes: a paused leader cannot tick | Yes. The round is still checked whenever a leader acts |
| `_unless_it_has_gone` | Yes: an undo waits until both symptoms have cleared | **No.** By reading, the conflict is not binding, so a gate that took that undo would still pass, as it did before. Only a random seed tests the change |
| `_with_stand_ins` | Yes: a pod that leaves while firing counts against its successor | Yes. The late samples must fire, and healthy ones are still caught |

## What was tightened later

These changes are model-run, and nobody else has reviewed them. [The counts](bug-2439-untraced-histories.md#counts) include them.

| leniency | now |
|---|---|
| The demo only printed a late action | It shows P5 as broken, and exits with 1. Its test still allows that one violation, as it did, and no other |
| Joint symptoms | The agent's action shows that the symptom has come, so it then lasts while any premise fires. Before any action, a doubt still allows either rule |
| An undo after the last unwell series has left | Forbidden since [bug 2540](bug-2540-undo-ignores-the-other-undos-premises.md), if the other drain has an undo. If it has none, the undo is still only not required |
| `World._may_be_down`, from [bug 2505](bug-2505-a-departure-passes-for-a-return.md) | It let a gate with that bug pass. The undo is now forbidden if the drain came first, a failing instance has left, and none has shown health since the reboot. The sieve keeps those instances' samples, so a healthy run is seen and the undo required |
| The same, if only a leaver reported after the reboot | **Still lenient.** The undo is allowed, and not required |
| Rates across uneven gaps | **Still lenient.** To require them takes a model of the gate's least lag, which was not built |
| `may_be_over` | **Still lenient.** The record does not show whether the gate ended that episode |

**A failed attempt.** To forbid the undo whenever no leaver was heard after the last unwell one objected to two of 204 histories, in which other instances had come and gone since. It was dropped.

**Tests.** `tests/check/test_former_leniencies.py`, `test_traced_histories.py` and `tests/demo/test_summary.py`. The rates were [tightened for 0.10.0](teaching-the-checker-the-rules-of-0-10-0.md).
