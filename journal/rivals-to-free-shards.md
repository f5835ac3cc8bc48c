# The rivals to shards that run free

## The problem

One thread of 0.7.0's gate folds the evidence and takes every decision, and it fills its core at 1.5 times Northgale in a storm.
Much of that work concerns one target, and can be divided. Some cannot: budgets, conflicts and the numbering of decisions span the fleet.
The designs differ in how the divided part and the undivided part meet.

| design | the shards | the arbiter |
|---|---|---|
| **Free shards** (chosen) | Fold evidence and count votes, ahead of the arbiter. They wait for it only at rare entries, such as an edit of the policy | Holds each target's actions and slots, and takes every decision |
| Lockstep | Hold all of a target's state. In each round they ask, wait for a ruling, and apply it | Is thin: budgets, conflicts and numbers |
| Asks through the log | Hold the same, and never wait. Their asks go into the log, and count once two zones agree | Is thin, and reads the asks from the log |

Both rivals leave the arbiter less to do, so they would reach further. Neither was built. Two model-run studies simulated them, and
[`experiments/sharding`](../experiments/sharding/README.md) has their code. The chosen design is in neither model: its figures come from replays of a prototype.

## Timing

`timing.py` gives every design the same votes, cores and pauses. Its inputs are guesses, and they drive the result: a collection
every 3 s, a neighbour that halves a core for up to 2 s in every 10, a tenth of all work in lumps of 40 ms, and one seal in each storm.
A third design, *borrowing*, is lockstep in which an arbiter takes a late shard's batch from two other zones after 100 ms.

Time from a vote to its visible decision, at 1,700 decisions a second and 100 µs each in the arbiter. Figures are p50 / p99 in ms, for the median of five seeds.

| shards in a zone (how busy) | lockstep | borrowing | through the log |
|---|---|---|---|
| 8 (68%) | 3,418 / 7,220 | 1,492 / 3,369 | 183 / 726 |
| 16 (46%) | 3,694 / 7,691 | 587 / 1,521 | 130 / 546 |
| 32 (36%) | 4,586 / 9,971 | 298 / 834 | 125 / 491 |
| Fewest that keep p99 under 1 s | over 128 | 24 | 8 |
| ... with rounds of 100 ms | over 128 | 10 | 8 |
| ... with those, and no collections | 24 | 8 | 8 |
| 16, and four shards dead in four zones | stops | 594 / 1,855 | 131 / 529 |

More shards make plain lockstep worse. A round lasts as long as its slowest shard, so each added process adds its pauses to everyone's time.
Lockstep wins only if the work is even and nothing pauses: its p99 is then 125 ms against 155. It also writes far fewer marks, at most 200 a second against 1,500 with eight shards.
At 17,000 decisions a second every design needs an arbiter of 30 µs. Asks through the log then hold with 24 shards, and neither form of lockstep holds with 128.

`timing_real.py` ran the same work on eight spinning processes, on a host with a load average of 34 to 80. With each process pinned to a core, shards that did not wait
won all six pairs, with a p99 of 0.2 to 2.8 s against 3.0 to 8.3. Unpinned, both designs starved, and they won 6 pairs of 11. Pinning was added after those runs were seen, so this supports the direction and no more.

`waiting.py` is a smaller model, which asks whether the leader can rescue lockstep by lengthening rounds while two are unconfirmed. Each shard pauses for 100 ms every 10 s.

| shards are busy | fixed rounds, p99 ms | paced rounds | asks |
|---|---|---|---|
| 30% | 137 | 174 | 184 |
| 50% | 185 | 224 | 188 |
| 70% | grows without bound | 427 | 202 |
| 85% | grows without bound | 1,601 | 257 |

Pacing bounds the delay, but lockstep still wants its shards half idle.

## Whether asks through the log are safe

As first proposed, they are not. `asks.py` models five zones with changing layouts, late marks, crashes, seals and one corrupt zone, and its checker works out each promise from the raw log.

| flaw | what happens | seeds that fail | mend |
|---|---|---|---|
| A ruling is only yes or no | A need is `blocked` by a reservation for an action that never commits | 170 of 200 | A third ruling, `wait` |
| A waiting need loses its place | Its votes lapse, and others overtake it for ever | 94 of 200 | It keeps its place in the queue |
| Word of a silent host comes late | A service's last live host is drained | 6 of 1,000 | A mark is a lease, and a lapsed one counts as silence |
| A need leaves its queue with an ask in flight | It starves | 4 of 5,000 | It stays until the ask is answered |
| A lease is renewed before its rows apply | The last host again | 11 of 20,000 | A mark's facts apply before its asks |

The last two were races in the mended design, which its author had not foreseen. With all five mends the model passes 20,000 seeds, with 411,190 decisions.
Six planted bugs each fail 16 to 194 seeds of 200, so the checker can fail. Lockstep's safety was not modelled.

The model leaves out what would be hardest. Setting an entry aside, the hand-over between releases, `recover`, reads and executors all rest on one confirmed index,
and this design has one for each partition. One partition can confirm an entry that another sets aside. Much of the isolation is lost too, since decisions are numbered in one order: in the model, another turn held up 5% of them.

## The choice

The two studies disagreed. The one on timing favoured asks through the log. The one on safety favoured paced lockstep, because cores cost less than rebuilding everything that rests on one index.

Free shards take the best of each: shards do not wait, and there is still one confirmed index. The price is an arbiter that takes every decision itself.
A prototype of it cost 370 to 440 µs a decision, kept up with ten times Northgale on 0.6 of a core, and fell behind at fifteen.
Past that, the 69% of its work that concerns one target could move to a few processes in lockstep. That work is light and even, which is where lockstep does well.
Asks through the log are worth another look if a zone's gate must ever span machines.

Two more rivals were rejected without a model.

| rival | why not |
|---|---|
| Several logs, or independent cells | The log did not give out in any run. Cells would lose the one order of decisions, and could not enforce `exclusive` or `keep` across their borders |
| One fold of the evidence for a shard and a worker | It would save about a fifth, but replicas would no longer hold beliefs of their own |
