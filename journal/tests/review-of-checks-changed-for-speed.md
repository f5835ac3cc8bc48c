# Review of three checks that changed during the work on speed

Model-run, by a reviewer who wrote none of the three.

| commit | what changed | verdict |
|---|---|---|
| `274889a8` | A worker without the seat erases no vote in the checker | Right, but it loosened CAUSE_SUPPORTED. `e2c5a0ce` mends that |
| `525e21e1` | The checker leaves a veto open if its symptom may have gone first | Right. It came with no test |
| `c5bcb709` | The pacing test's limits on lag rose to 1.8 and 1.1 s | Weaker. It risks late decisions, and no wrong ones |

## Votes of a worker without the seat

A move ends both workers' sessions, so a worker that joined before the vote cannot have taken its seat. The old rule was wrong to drop that vote.
But two votes of one seat can now both stand, and only actions got a guard against counting both.

| a scene that must be refused | before | with `274889a8` |
|---|---|---|
| An action backed by two machines of one seat | Refused | Refused |
| An action whose backer withdrew its own vote | Refused | Refused |
| A cause named only by two machines of one seat | Refused | **Passed** |

The log does not say who has a seat, so on a real cluster the checker accepts a vote from either worker. The simulator's `check_voters` knows the placement, and does check that.

## A veto whose symptom may have gone

`Vetoes.cast` casts none if the symptom has gone, and the manual forbids the action only "for the same symptom". The new doubt is narrow: the premises cannot hold,
one of them may be false on all its series, and the kind is no rollback. A series that may be firing, or is surely unknown, still gives a sure veto.

With `Vetoes.cast` taken out of the gate, the old rule and the new both object to the same 8 of `rivals` seeds 1 to 12. Neither objects to the whole gate on any.
So those seeds show no loss, but neither do they show the false objection that the change removes. The reviewer did not reproduce that.

## The limits on lag

The limits were 1.25 and 0.75 s, then 1.25 and 0.8 s. This commit raised the pace's target from 0.45 to 0.8 s, and the limits with it. The test is not as strict as it was.
It records a [real trade](../bug-901-storm-waits-at-gateways.md), and is within 0.1 s of what the code does. These are the worst of the test's five layouts, in its own model:

| load, in capacities | transit | pauses | peak lag, old and new | after 5 s, old and new | over 2 s, new |
|---|---|---|---|---|---|
| 2, as tested | 0.15 s | None | 1.00, 1.70 s | 0.76, 1.02 s | Never |
| 2 | 0.5 s | 0.4 s | 1.10, 1.66 s | 1.10, 1.42 s | Never |
| 4 | 0.15 s | None | 2.36, 3.34 s | 0.74, 1.12 s | For 1.8 s |
| 4 | 0.15 s | 0.4 s | 3.18, 3.78 s | 2.58, 1.60 s | For 2.2 s |

With 0.5 s in transit and no pauses, the old window used 27 to 88% of the gates' capacity, and the new uses 96 to 98%.

**Answers are safe.** The gate counts no vote whose prefix is over 2 s old, whatever the pace does.

**The margin for timely decisions is thin.** The test does not show that votes stay fresh. Its model has only gates, while a vote's age is its worker's lag plus the report's way into the log.
That leaves 0.3 s at the peak of twice the capacity, and nothing at four times. Gateways do not wait for workers in other processes at all, and [bug 960](../bug-960-overload-outruns-workers.md) showed that needs are escalated when workers fall behind.
[Known issues](../../docs/known-issues.md) lists this as 1061.
