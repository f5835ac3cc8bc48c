# Where groups, feeds and actions go

## The problem

Beyond five machines, each zone's groups are spread over its workers. A worker whose groups change must load beliefs
before it votes. These choices came from reading the first version and from tests, not from measured rivals.

| question | first version | now | why |
|---|---|---|---|
| When may groups move? | Every zone, at every look | One zone at a time, for at most 60 s each | Adding a machine to each zone would have silenced all five replicas of a group at once. |
| When does a new machine get groups? | When it is added | When it is first heard | Otherwise they are silent until someone starts it. |
| What does a group weigh? | Its events a second | Half that, and half by head count | Reasoning follows incidents, which strike quiet groups too. |
| Which groups does a heavy worker shed? | The lightest | The heaviest that bring it nearer its share | Shedding only while it stayed above its share left six hot groups as 3, 2 and 1. |
| What if a whole zone is gone? | Its groups went to its first machine | They stay | Its workers still hold those beliefs. |
| What if a zone's log member is gone? | The zone was silent | Its workers use other gates | Every gate holds the same state. |
| Who hears of an action? | Every executor | The one that holds a group chosen by hash, in each zone | Executors then grow and heal with the groups, with no second mechanism. |

## What it costs

Borrowing a gate adds a quarter to the other gates' feeds. In 0.1.0 at ten times Northgale, where the gates are the limit,
losing the leader's machine (p99 12.1 to 13.1 s) was therefore slower than losing its whole zone (9.6 to 10.9 s).
That is the likely cause, and was not isolated. At `7db5414` the two overlap: 5.3 to 8.3 s, and 5.0 to 6.6 s.

Feeds also made machines a cost. In 0.1.0 each worker was one more pass over all events at its gate, and 100 machines
were twice as slow in a storm as 25. Now [one pass](native-kernels.md) deals to up to 32 workers.
On mostly slow cores, 50 machines then gave a p99 of 12.5 s and 100 gave 16.6 s, in one run each and on different
log members. A log member's memory still grows with machines: 2.3 GB on 25, and 3.9 GB on 100.
With [the feeder](feeder.md), 50 machines gave 2.55 s against 2.3 to 2.6 on 25, with the same log members.

## Moves in a storm

In one storm at ten times, 7% of statuses were not ready. A zone's workers had lost their sessions 5 s into the storm,
which is when the first load reports were due, and took about 20 s to load beliefs and read the log up to the head. No
action was missed, and that run's p99 was the worst of three (2.61 s against 2.33 and 2.40). A burst is the worst time to
move groups. Holding moves for balance while many slots are open would avoid it. It changes what the gate decides, so it
needs a version of the rules, and it was not built.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

Each zone shares the groups among its workers, and moves them when a worker comes, goes or is overloaded. Decisions stop waiting for a machine after 1.5 s of silence, and after 20 s its groups move within its zone.
If a group is silent in three zones, it moves after about 4 s. A worker that is starting or loading is not silent while its supervisor finds it at work. One that reaches no gate is, if others of its zone do.
A worker that gains or loses over 5,000 services loads its beliefs afresh, and casts no votes meanwhile. So zones take turns to move groups, and the others decide.
A worker keeps its groups while its loading advances, for up to ten minutes. One that otherwise goes for 60 s without voting, as in a crash loop, gets no groups for ten minutes. That time counts only while another worker of its zone is current. If half of a zone advances but stays behind, on several machines, nothing moves.
If a member is down, its zone's other machines use another zone's gate. So does a gateway whose gate is a second behind. After five minutes, a worker of the zone [takes the member's place](../docs/recovery.md#healing).
