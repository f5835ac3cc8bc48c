# One queue for each actuator

## The problem

Behind a gateway that passed 10 requests a second, 0.9.0 ran 211 of 1,000 drains in 345 s, and sent 515,000 `settle` calls.
Each action retried by itself. An attempt that gets 429 must be settled as void before the next, so those questions took nearly the whole limit.

## Options

| Option | Verdict |
|---|---|
| Send the same attempt again after a 429, with no `settle` | Not built. It halves the cost of a 429, but a proxy's 429 may follow a first try that got through, and a webhook with no records would then act twice. |
| Each executor limits itself | Not built. It has no common order, and one machine's `Retry-After` stops no other. |
| The gate grants claims at a rate | Not built. Every 429 would become a record and a rule, for something that decides only when, and never whether. |
| Ask a queue before every call | Not built. It puts another machine on the path of every action, for a limit that most actuators lack. |
| A queue in one member's memory, used only while there is a limit | Chosen. |

## The design

- An action waits unclaimed. So the gate's check at the claim, and the executor's check for new orders, both come after the wait, and no safety argument changed.
- Executors list their first waiting calls ten times a second, and the queue grants the oldest of all the lists. It stores nothing that the next lists do not rebuild.
- The first 429 is announced to every machine. Claims that were won but not sent are given back, which costs the actuator nothing.
- The rate grows by half each second until a 429, which takes back that growth and 15% more. Growth then restarts at 0.4%, and itself grows by a fifth each round. A round is longer after a long `Retry-After`.
- A 429 with no `Retry-After` cuts the rate only once more than one call in ten gets one. At first every 429 did, which [a test](tests/testing-the-divided-gate.md) found to starve an actuator that gives a few at any rate.
- A queue alone is not enough. If a whole storm leaves before its first 429, each action costs a `settle` and a second `execute`, which caps the yield at half. So a burst starts at 4 calls on each machine, and doubles every 0.1 s.

## Measured

500 drains met a gateway that passes 10 requests a second, on five real machines on one host.

| | Drains in 60 s | `execute` | `settle` | Load average |
|---|---|---|---|---|
| With the queue | All 500 | 514 | 14 | 47 |
| With the queue, and `Retry-After: 1` | All 500 | 510 | 10 | 24 |

The queue and the slow start of a burst were not measured apart.

## Costs and limits

- The last of 100 calls that one machine starts at once to one actuator leaves about 0.5 s later than before, by arithmetic. Decisions are not delayed.
- With a queue, each action waits up to 0.1 s more for its grant.
- An action that answers 202 needs at least one `settle`, so at best half of the limit ends up starting such actions. Starts go first, so the questions are paid for after the backlog.
- A limit under one call in 2 s is not found. It needs the setting, or `Retry-After`.
- Only 429 counts. A 503 still delays only its own action.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

| Question | Answer |
|---|---|
| How fast does the queue go? | At the set rate. With none, it starts at 4 calls a second and speeds up while calls wait. A 429 slows it in either case, to no less than one call in 2 s, if it has a `Retry-After` or more than one call in ten gets one. |
| What does `Retry-After` do? | It stops every machine's calls for that long, up to 60 s. |
| What goes first? | The oldest action. A question about a running action goes only when no start waits, or once it has waited for 60 s. An abort waits in no queue until the target has answered one. |

Without a queue, each machine begins a burst with 4 calls to an actuator and doubles that every 0.1 s, so that a first 429 comes before most of a storm has left.
A member keeps each queue in memory, and another takes over if it fails. While a partition hides that member from only some machines, there may be two queues, each at the full rate.
