# Deciders

## The problem

One thread, the arbiter, made every decision, at 320 to 410 µs each. A hard storm at ten times the benchmark's fleet filled it, and a hundred times needs about 20,000 decisions a second.
Its profile is flat: about 900 calls a decision, and no function worth moving to C. So the work had to be shared out, and the result had to stay the same for any number of sharers, since members with different layouts confirm each other's marks.

Nearly all that a decision reads belongs to one target. The exceptions are the rules that span targets, the order of turns, and numbers. Those went to the [commons](thin-commons.md), and pages and digests to the [coordinator](joining-results.md).
This entry is about the deciders and their exchange with the commons.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many exchanges a round? | As many as it takes until nobody asks and nobody is woken. A storm averages 2.3, and an idle round has one | Exactly one, as first designed. A woken need would then ask a round later, and an idle cluster has a round only every 0.25 s. A chain of needs that each free the next would pay that at every link. Asks would also outlive their round, and so have to be sealed. At 8 deciders the second exchange costs 2% (5.13 cores' worth of work against 5.24) |
| May a decider decline a grant? | No. It sends at most one ask for a target's name in an exchange, claims included, so nothing that it judged can change meanwhile | Giving grants back, which leaves holes in the numbers and needs a further exchange |
| What is a slot called? | By its group, position and need: `GROUP/POSITION:KIND:TARGET` | A counter, which depends on what other deciders have opened. The new name also tells a shard or a vote which decider to go to |
| Where do waiters live? | A need's ticket stays in its case, and the commons rebuilds its queues from the deciders' first proposals | Sealing the queues, which would store the same fact twice |
| Orders and edits | A barrier. Deciders report, the commons judges, and all obey. The decider that has a named target gives the answer | Each decider judging for itself. An edit that one decider's targets cannot take must be refused by all |
| Which patches does a decider get? | Those of its own services, and all hosts. No moves of instances | All of them, which I built first. Each decider then repeated the same work for the whole fleet: see below |
| Garbage | All deciders collect in the same rounds, which the log's time picks | Python's thresholds. Everyone waits for the slowest in each exchange, so pauses at different times add up |

## What it gives

`benchmarks/scale/arbiter_alone.py` plays the messages of a recorded hard storm, encoded as they would be between processes. The larger fleets are tiled from one recording, so their copies act at the same moments.
`play` runs all parts in one thread, and gives each a clock as if it had a core to itself. **It is a model: it leaves out sockets, the scheduler and contention for memory.** Every layout ended with the same digest.

At thirty times the benchmark's fleet, the storm has 82,290 decisions, 292 to a round. One run each, on a shared host at a load average of 150 to 185 and a gauge of 59 to 66 ms:

| Deciders | Decisions a second | µs a decision, in deciders | In the commons |
|---|---|---|---|
| 1 | 3,050 | 320 | 21 |
| 2 | 5,961 | 310 | 20 |
| 4 | 10,178 | 332 | 21 |
| 8 | 16,389 | 356 | 21 |
| 16 | 23,425 | 370 | 22 |

So by the model, 20,000 a second takes 16 deciders. The gain is in line with their number only up to about four.

`run` gives each part a process, and times the wall clock. **Real processes have not been shown to reach 20,000.** I had only four cores for it, which others were using too. At ten times:

| Load average | Deciders | Decisions a second |
|---|---|---|
| 61 | 1, 2, 3 | 2,391; 3,922; 4,396 |
| 110 | 1, 2, 3 | 3,117; 3,509; 3,260 |
| 115 | 1, 2, 4 | 3,529; 3,094; 2,840 |

In the last run, each decider's CPU time fell as it should, from 7.1 s to 4.2 and 2.5, but with four it spent 5 s waiting for a core. Everyone waits for the slowest, so **on busy cores more deciders can be slower than one.**

Each gain by itself, at ten times, with a model that still charged all garbage to one part:

| Change | 1 decider | 8 deciders |
|---|---|---|
| Deciders that follow the whole inventory (load 82) | 3,066 a second; 318 µs in deciders and 42 in the commons | 10,968; 541 and 43 µs |
| Only their own services, and no moves (the same hour, a similar load) | 3,419; 284 and 23 µs | 14,692; 345 and 23 µs |

Some of the commons' gain in that pair is from changes to the commons itself. Trimming the hottest calls then gave only 2%.

A small cluster still has one decider, in the gate's one process. Against the commit before this work, taking turns on one core at the benchmark's own size:

| | before | after |
|---|---|---|
| Deciding, in the storm | 563 µs a decision | 478 |
| Deciding, at ordinary load | 12.7 ms a second | 16.9 |
| The whole gate, in the storm | 2,776 µs a decision | 2,585 |
| The whole gate, at ordinary load | 112.5 ms a second | 109.6 |
| The replay's peak memory | 392 MB | 426 |

So an idle round costs more to decide, because of its exchange. These compare whole commits, and include the commons, the coordinator and the shards' changes. I did not find out where the memory went.

## No need starves

The commons rules on claims, then on waiters by their tickets, then on new needs. A waiter is woken in the same round as its place is freed.
`tests/gate/test_exchange.py` shows that, and that needs of different deciders get their turns in the order in which they began to wait.

## What changed in the stored logs

| Step | Logs | Why |
|---|---|---|
| Slots named by need and position | 287 | Only the names and order of slots. In one, actions' numbers changed too, and its claims were renumbered (`tests/stored_logs/renumber.py`) |
| The same | `rehearsed-selects-holds-554`, `rack_brakes[1]`, `two_clusters[0]` | Two sources join or leave one page in one round, now in the other order |
| Waiters in the commons | `random_orders[0]`, `blinks-redundant-374`, `shadows-ladders-1053` | A waiter is woken only when its own rule stops blocking it. So it learns of another blocker at another time, and a page comes earlier or later |
| The same | `majority_is_lost-0` | A need that is out of turn names `rack_budget` where it named `fleet_budget` |
| Deciders get no moves | `random_orders[0, 7, 9, 10]`, `blinks-redundant-374`, `discovery-0`, `follower_wakes_late-0`, `walk-3` | An instance's move no longer makes a blocked need ask again. A repeated `blocked`, or its page, comes later or not at all. The commons still sees the move, and wakes the need if it is freed |

Splitting the files, and asking by name, changed none.

## How it is checked

- The stored logs replay with 2, 3 and 8 deciders, and the simulator draws the number for each member.
- `tests/gate/layouts/test_deciders.py` exhausts every kind of budget, with every order both obeyed and refused, and compares marks, answers and seals for 1, 3 and 8, with messages shuffled and restores into other layouts. It catches three planted dependences on the layout.
- Two bugs are planted in the exchange: a decider acts on the ruling that cleared a slot when it opened, and a decider gives a grant's places back. The checker catches both in the simulator's `system` scenario, at seeds 5 and 0. It also still catches 22 older planted bugs whose code moved.

## Failures and wrong guesses

- I blamed uneven rounds for the falling gain, and expected a fleet three times as large to cure it. It hardly helped, so I timed each phase: see below.
- The model first let Python collect garbage when it liked. With all parts in one thread, that charged every decider's garbage to one of them, and gave 20,048 a second for 16 deciders and 15,423 for 8. It now shares that time out, since real deciders collect at once.
- **One record for each action** was planned, in place of the several shapes that a target keeps. I did not build it. Committing and ending an action are 8% of a decider's time. The action's row takes 523 bytes, where the three shapes that outlive it take 183 together,
  so keeping the record instead would about triple the targets' rows, and every stored format would need a migration. `endings.py` now derives those shapes from the record, in one place.
- Leaving defaults out of the action's row gave 1%, but changes the JSON that users read from the decisions' files.
- Splitting `rules.py` by script lost a block that had been added meanwhile, for actions that no actuator of their site serves. The claim still cancelled them. I then compared the old and new syntax trees, and nothing else was lost.

## What stands in the way

- **The deciders wait for the commons.** With 16 deciders at ten times, a decision adds 55 µs to the wall clock, and a perfectly even share of the deciders' work would be 25. Uneven shares add about 10, and ruling 11. I accounted for only 4 of the other 9:
  the commons takes that much longer to join a round's results than the deciders take to read the next round's news, and they cannot decide until it has told them of outages.
- The commons takes 21 µs a decision in one thread, so no number of deciders passes about 45,000 a second.
- Each decider costs about 200 µs a round, whatever it decides. More deciders than the storm needs only waste cores.
- There are 64 partitions, so use a number of deciders that divides 64.
- Each decider holds the whole fleet's inventory summary.
- A bad deploy of the whole fleet still has its rollbacks looked at in turn: see [Known issues](../docs/known-issues.md).

## The design in outline

The manual leaves these details out. They describe 0.10.0.

Targets fall into 64 partitions by a hash of their names, and each decider has some of the partitions. A decider holds its targets' needs, actions and vetoes. It shares no memory with any other part.

| Judged by the target's decider | Judged by the commons |
|---|---|
| Premises, look-alikes and votes | `budget`, `exclusive`, `keep`, `brake` and `wait_for` |
| `hold_down`, `rate` and `window` | The order in which blocked needs get their turns |
| Whether a stop, a hold or a veto covers the target | Orders that stop, resume, hold, or change a mode, a setting or the policy |
| Ladders, claims, results and a person's own action | Decisions' numbers, the grouping of pages, outages and incidents |

At the end of each round, all deciders have an *exchange* with the commons (`gate/lockstep.py`):

1. Each decider judges its due needs and claims as far as it can. It sends what its targets now count for, and at most one *ask* for each target.
2. The commons rules on claims, then on the needs that have waited longest, then on new ones. A grant counts at once, and carries its decision's number. A need that is blocked waits in the commons, and costs nothing until its blocker changes.
3. Each decider obeys. It never declines a grant, because a target cannot change while its ask is out.

The exchange repeats until nobody asks and nobody is woken. So a need acts in the very round in which its budget is freed, however rare rounds are. An idle round has one exchange, and a busy one usually has a second, nearly empty one.
If a repeated deploy notice bears on a host's or a tenant's need, the deciders first share that service's rollbacks, which tell whether the notice is a redeploy.
Each decider then sends its decisions and changed rows, and the commons joins them in an order that does not depend on the number of deciders. The commons stores no counts and no waiters: after a restart, the deciders send them again.
The digest covers the sum of the rows' hashes, which each decider works out for its own, so the commons opens no row (`gate/state_diff.py`). A decider only reports what has changed in its targets' reasons to page, and the commons groups and routes those.

The deciders also report which hosts and instances have begun or ceased to fail, and from that the commons keeps the [incidents](../docs/incidents.md) (`gate/commons/incidents.py`). While one is on hold, they report that before the round's first exchange, so the hold covers a new member at once.

An order or an edit is a *barrier*. Each decider reports its changed vetoes, and any reason why its targets cannot take a new policy. The commons then judges the order, and sends every decider the new controls. If the order names a target or an action, the decider that has it gives the answer.
