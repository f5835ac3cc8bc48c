# Checking the rules that 0.8.0 changes

**Problem.** Several rules changed at once. The checker was written from each author's statement in words, and for the most part before the gate's code was there.

**What showed that planted records are not enough.** With the new checks in and the gate unchanged, the 18 random policies of the suite still passed: none reached the new rules.
So `tests.check.rehearsed` has an option for each, and a test takes each rule out of the real gate and demands a failure.

| rule taken out | option | seeds that caught it |
|---|---|---|
| An undo waits for other causes | `rivals` | 5 of 5 |
| A bare lift of a reused switch is stale | `bare` | 5 of 6 |
| A notice with no version leaves a hole | `holes` | 3 of 10 |
| A leaver keeps its look-alikes | `blinks` | 1 of 5 |
| A retracted recovery restores a veto | `rivals`, retracting real recoveries | 0 of 14: healthy samples soon end the veto again |
| The same | `rivals`, sending a false recovery and retracting it | 1 of 3 (seed 5). Seed 3 failed with the rule too, by bug 621, which these histories found |

**Counts.** The same records of the new gate, seeds 300 to 311, under each checker. What 0.7.0's checker requires beyond the new one is what the new rules hold back.

| option | required, 0.7.0's checker | required, now | cases judged, 0.7.0's | now |
|---|---|---|---|---|
| None | 196 | 181 | 60,515 | 60,548 |
| `instances` | 96 | 96 | 54,532 | 54,534 |
| `rivals` | 457 | 398 | 76,495 | 76,704 |
| `blinks` | 689 | 600 | 82,188 | 82,444 |
| `holes` | 145 | 135 | 54,630 | 54,609 |
| `bare` | 200 | 186 | 60,879 | 60,910 |

**Holes are judged only in part.** Copying the gate's rule for when a hole is ignored or closed would have made the checker a second copy of it. So a rollback is forbidden
where an unknown version surely ran, required where no hole is in the way, and free between.

**A wrong guess.** Many needs were suddenly missed, and the changes to evidence were suspected. The harness had gone on setting an attribute that had been renamed, and so lost events after each patch.

**Not judged.** Alerts as facts, aliases, renamed signals, second exporters, lost notices, and the pages `back in service`, `unsettled under` and `unwatched`.
The simulator's `system` scope has only the default policy, and neither blank notices nor lifts, so of these rules it reaches those of fences, restores, new hosts and set-aside entries.
Its `restores` scope has rival causes, holes and redundant services in half of its seeds, but compares states and does not ask the checker.

## An independent reading of two later changes

A model that wrote neither change compared each with the manual and with the real gate. On 66 rehearsed records (seeds 300 to 311, seven sets of options) neither changes anything:
973 actions are required and 332,277 cases judged, before and after. Those records never reach either rule, so histories were written that do.

**A version that only the inventory told of.** v2 fails, the inventory names v3, each host sends up to three samples, and v4 fails.

| 21 histories | before | after |
|---|---|---|
| The gate goes back to v3, and the checker agrees | 1 | 3 |
| The gate does nothing, and the checker agrees | 4 | 4 |
| The gate goes back to v3, and the checker wrongly sees a look-alike | 16 | 14 |

The change stands. The manual calls such a change of version a deploy, and a deploy resets the condition. Nothing became optional: the rollback to v3 was forbidden, and is now the right action,
which the test now asserts. But it mends only histories whose samples are all healthy. The other 14 are bug 686, a false alarm, with an expected failure.

**Stale lifts after a recovery.** 144 histories: three kinds of switch, set before or after the recovery, a second stop or a resume, two prefixes, two ages, with and without the header.

| | before | after |
|---|---|---|
| Called stale | 10 | 17 |
| The gate refuses it, and the checker would let it pass | 9 | 0 |
| The gate takes it, and the checker calls it stale | 2 | 0 |

The change stands, and matches `docs/api.md`. It was described as only stricter, but it also lets a hold or a mode be lifted with its own old prefix, as the manual does.
The checker had no test of either direction. It now has one of each, and both fail on the old rule.

**The two tests of fences** still fail if every 409 begins a generation, or if a void attempt is made again. But both passed with bug 631 put back, where a 409 fails the action before it is settled.
They now assert that the action is still `claimed` in between.

## Silent instances beside a failing one

The gate's rule changed for bug 624, and the checker then demanded a rollback to a version with two failing instances, two well and one silent. It now excuses that, and does not forbid it.
The 66 records give the same verdicts, with 973 required actions before and after. A first version took a later successor's borrowed errors for a failure, and a doctored record caught that.
