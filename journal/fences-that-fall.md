# Fences that fall with time

**Problem.** Snapshots of all five machines that were put back repeated a rollback through a webhook ([bug 109](bug-109-machine-snapshots.md)). Fences followed the clock, so the repeat had the higher one.

**Design.** A fence is a rank, which counts the actions claimed on the target, over the inverted second. A restored log's nth action is below the lost nth, and an unchanged webhook answers 409.
The gate takes that for a loss if the log has been away for over a second in this generation, and nobody can have voided the attempt. An executor then asks for a generation, whose number lifts every rank.

| question | chosen | rejected, and why |
|---|---|---|
| When is a rank used? | At the first claim, and given back if nothing was sent | At the commit: a cancelled action would lift the next above the lost one. Only once accepted: a webhook keeps the highest fence that it has *seen*, and Kubernetes records void ones |
| An action that is pending in the snapshot | Gets a new, lower fence if the log has been away since its commit | Keeping its fence: an equal one passes |
| Count by | The target's name, for the latest 100,000 | Name and type: a webhook sees only the name. Hash buckets: an action on a neighbour would let the repeat pass |
| How long an absence? | 1 s | The 5 s of the page `away`: a quick restore can be under that |
| Which 409s? | All after an absence | Only the first on each target: nearly every action is a first, so it spares little, and it misses a second lost action |
| On a 409 | A generation | A stop in the gate alone: clients would not learn that positions are used again |

**Wrong guesses.** The first version started every cluster's ranks at 2,049, which kept fences under 2^53. But a cluster that is founded in place of another would then be refused by every target that the old one had touched.
Ranks now start from the founding second. I also took Kubernetes's `settle` to need no change. A higher mark of another action had always meant a later action, so the withheld action stayed `unknown`.
The time in the two fences tells the cases apart.

**Cost.** Fences have 18 digits. Read as a float they lose about a minute of their time, which keeps the order of actions, and lets a repeat within that minute pass.
A webhook that uses 409 for its own refusals causes one needless stop after each power cut. Two clusters cannot take turns on one target, and an earlier release is refused by every target that this one has touched.
Nothing was timed: a claim costs one more row of lasting state.

**Result.** The tester's case ran the rollback twice on 0.7.0. It now runs once, and the cluster stops.
