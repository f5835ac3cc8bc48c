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
