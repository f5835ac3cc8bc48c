# A review of the checks that changed for slices and runbooks

A model-run reviewer, who wrote none of them, read the changes to existing tests, simulator checks and checker rules from `8ab0d52a` to `d0848a37`.
The checker's changes were read as far as `6cf3c788`, and were [run before and after](../fewer-required-actions.md) only later. Its new files were not read.

## Failures that nobody had traced

| failure | cause | state |
|---|---|---|
| Old members did not stand down | The simulator's. A machine that came back started its last life's further workers, which no supervisor owned. A real supervisor starts with one | Still failed, and is now fixed. `test_disasters.py[_lose_a_majority]` fails without the fix |
| "Beliefs differ", and "too many values to unpack" | The simulator's. Its reference gate drew a layout, and was then read as if it were whole | Mended in `ed99db60`. Four seeds fail at `217c1e7a`, and pass there with that one line |
| Gates differed after going back | The product's. A reopening kept what the lines of rollbacks had spent | Mended in `716a3eda`, which clears the field that differed. The test passes, and the old failure was not run again |

Adding a simulated worker also restarted every killed process on its machine, which cut faults short. It now starts only itself.
Seeds 1 to 3 and 885000 to 885019 of `system`, `disasters` and `upgrades` were run while these fixes went in. Only `disasters` 885001 failed, in the first way, and it now passes.

## Checks that were weaker than they had to be

| check | what was found | now |
|---|---|---|
| `test_slices.py` compared only what a verdict found failing | Its author blamed citations. They never differed. Only `calm_to` did, in 3 of 1,376 comparisons: a worker that judges late finds a calm stretch grown past the version's end | Every field is compared. `calm_to` may also be the version's end |
| Random brakes asked for 0.3, not 0.5 | The workload was eased for one seed. At 0.5 its 250 restores match, and brakes or other rules block every action | 0.5 again. That seed must block and not act, and a seventh seed must act |
| The test of undos waited 11 minutes, not 2 | Bug 823 calls for the longer watch, but only of the drains' needs | After 2 minutes no case and no other watch may be left |
| `check_partitions` left out totals and pages if the log ended in an open round | No cause | They are always compared |
| The feeder's scenes had 300 s, not 60 | No cause was given. The slowest takes 5 s | 60 s |

## Weaker, and accepted

- The checker demands no page for a blocked rollback whose deploy is excused, and lets one excuse cover every kind of rollback. The manual excuses a deploy, not a kind.
- It knows a dismissal by early votes, and lets an ended action gain an outcome once.
- Four noes while a need was blocked excuse a miss. The gate dismisses by the same count, and a page is still owed. Like any dismissal, this excuses the need however the replicas vote later.
- Bug 822 changed an answer. It follows the manual: a successor counts as failing until it has three samples.
- The rig's check of captures leaves out the shard's own state, which is encoded at once.
- "Gates differ" may catch the planted unheard shard, since simulated gates have shards. It does so at seed 0.

## Left open

- `test_feeder.py` no longer writes events past the update that a worker asks for.
- Bug 622's seed 305 passes, and nobody has traced why.
- Bug 885: the checker forbids two rollbacks that the gate takes in random histories. They are expected failures in `test_disputed_rollbacks.py`, and untraced.
