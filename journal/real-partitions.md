# Partitions, and a storm's cost

## The problem

0.5.0 had [one partition](partition-and-arbiter.md), and no test ran two. It kept a poll and a timer for the undo of every healthy host, so
one large patch stalled the gates for minutes.

## An undo's level, with no feedback

An undo's premises hold on every healthy target, and only the arbiter knows where there is anything to undo.

| option | result |
|---|---|
| The arbiter asks for the levels that it needs | That is feedback, so a shard could not run ahead. Not built. |
| Watch an undo once its action's votes have carried | Nothing tells the partition when to stop, so watches pile up. Not built. |
| Replicas renew a lease on the undos that they know of | A new field in every report, and no page if they all die. Not built. |
| Tell the level when it changes, and forget it. The arbiter keeps those that matter | Built. |

An undo's level is also told with each reading of the action that it undoes, so the arbiter has it before that action can commit. A patch of
60,000 hosts then cost a gate 0.9 CPU-seconds. On a storm that 0.5.0 had recorded, the rebuilt partition gave the same digest of decisions, in
3.80 CPU-seconds against 3.67.

## Showing that it splits

`lab/replay/split.py` folds a log with separate shards. Each has its own world and evidence, and runs up to 200 entries a turn ahead. Their
batches reach the arbiter as bytes, shuffled. 1, 2 and 64 partitions give the same digest on random walks through orders, edits and votes.

Not done:

- A new policy is still a barrier. Only the arbiter knows if it would orphan an action, and which undos need their levels again.
- Silence is swept for the whole shard, and reported by one partition. Shards that fold only their own series will need counts that add up.
- Partitions in one process share one fold. Giving each its own tables would multiply them by 64, and gain nothing until they run apart.

## A storm's cost

The ten busiest seconds of a recorded storm at today's size, with noise and 100 changes a second: 6 million events, 3,163 steps and 1,441
decisions. A sampling profile of `Gate.apply` has no peak:

| | share |
|---|---|
| The C fold | 20% |
| Slots: grounds, rules and closing | 13% |
| Patches | 13% |
| Partitions: premises and votes | 14% |
| Reviewing targets | 11% |
| Deploy notices, and other changes of state | 7% |
| Frames that a patch overtook | 5% |
| Rows for the marks | 4% |

Each change ran beside its base, four times each. The host was twice oversubscribed, so differences under 3% mean nothing.

| change | CPU-seconds, before and after | |
|---|---|---|
| A vote reviews no target, and a target's counts are put right only when it has changed | 22.2, 20.8 | Kept. Same decisions |
| Votes that agree need no electorate, and lapse only at timers | 19.4, 18.6 | Kept. Same decisions |
| A change of state asks about recovery only if it could be one | 20.7, 20.6 | Kept. Its share of the profile fell from 3.0 to 1.9% |
| [Reports and patches share a step every 25 ms](../experiments/fewer_steps/README.md) | 20.9, 18.5; and 22.8, 18.8 | Not kept |

Sharing steps gains the most. But a decision then waits for the next record or tick, up to 100 ms, and whatever a skipped step leaves due must
go into the checkpoint. It belongs with a log whose round is the tick.

I had expected the rebuilt counts to make a storm much cheaper. They did not: a storm's services are narrow, and its cost is eight passes
through the partition and eight through the slot for each decision, each on a cold cache.

## A blocked need, decided twice

Asking the fleet's budget before a rack's lets one page cover an alarm. It also put neighbouring hosts side by side in the fleet's queue. They were
woken together, one took the rack's place, and the rest were blocked and decided again: 2,222 blocked decisions for 2,000 failing hosts, where 0.5.0 had 2,039.
A need that only loses its turn is now not decided again, which gives 1,700.
