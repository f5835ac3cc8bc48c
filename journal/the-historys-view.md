# The history answers from a view of its own

**The problem.** The server read the arbiter's, the shard's and the world's objects for every answer, so none of them could leave its process.
The overview walked all cases, and each poll by a reserve executor walked all live actions.

**The choice.** The arbiter sends one `Outcome` for each pass, and `view/view.py` keeps a copy of all that is read.

| what is read | where the copy comes from |
|---|---|
| Decisions, actions, targets' states, pages, controls, retractions | The lasting rows, which the arbiter encodes for the marks anyway. `view/mirror.py` decodes them by the structs' own types |
| Standings | Worked out from those, by the arbiter's own class |
| Open slots, polls, answers, budgets in use, seats, three counts | Fields of the outcome, which hold only changes |
| Names, the world, a worker's evidence | Not copied. The dealer or the shards are asked, and the answer is held until it is confirmed |

So what a client reads is decoded from the very bytes that the marks vouch for, and a new lasting field needs no code here.
The gate's test rig compares the view with the arbiter and the shard at the end of every round.

## Options

| option | result |
|---|---|
| Typed changes beside the rows | The arbiter, which is the part that gives out, would encode each target twice. Not built |
| Sharing the arbiter's objects in one process | It would cost nothing, but small clusters and most tests would never run the copy. Not built |
| The history renders decisions, as the design had it | Rendering one takes the arbiter 13 to 15 µs, and shipping its votes and grounds takes 7. The move would save under 2%, and split the rows between two owners |
| The history makes the digests | Hashing a decision's rows takes 0.24 µs |
| Routing standings and questions by group | It needed the world. Only a member's own worker or feeder now reads a feed, and the feeder routes |

## Costs

| on a recorded hard storm | |
|---|---|
| Making and taking outcomes inside a whole gate, under a profiler | 35 ms a second of about 650 in the storm, and 3 of about 140 outside it |
| The history's core at ten times, paced, without sockets | 90 µs a decision, and 0.24 of a core |

The aim was no more cost in one process, and **the storm misses it by up to 5%**. Feeds no longer route and reserves no longer walk, but I did not measure what those give back.

## What the comparison in the rig found

- A shard dropped a poll without a word when its target left or its kind was renamed. Workers had cleared those by themselves, but a copy must be told.
- After a new policy the budgets of the old one stayed listed.
- The overview gave a budget's limit as its first holder saw it. It is now the limit for a target that holds none, which differs only if that holder is unready or unlisted.
