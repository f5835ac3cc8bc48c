# The cut: a gate as a dealer, shards, an arbiter and a history

## The problem

One thread folded all evidence, counted all votes, decided and served. It gave out at 1.5 times the brief's fleet in a storm. The shard and the arbiter were separate classes, but
they shared a clock, a roster and a `World`, and the gate called from one into the other at every patch. The test of purity hid that, since each of its shards had a whole gate.

All figures are model-run, on one 32-core host that was shared with other work. The options marked "not built" were weighed on paper only.

## Options

| question | options | chosen, and why |
|---|---|---|
| Who has the order of work | Each part folds the log and skips what is not its own; or one dealer gives cues | Cues. The order is written once, and one process is the same code with function calls. 1,431 of 1,432 tests passed the first split unchanged |
| A message | One struct for a round, with fields; or a list of small cues | Cues. A shard that shares the dealer's `World` must follow each patch at once, and a round's struct would need a second path for that |
| A policy's verdict | Ask, apply, and ask again; or judge first and ask once | Once. The dealer's objection goes along, and the arbiter keeps the receipt. If both object, the dealer's reason is now the one given |
| Who reads the log | The dealer; or the history, which sends it passes | The history. It needs the marks anyway, it bounds what is under way, and it knows which entries to blame. It costs one more copy of the log's bytes |
| Back-pressure | Sockets' buffers; or a window of passes | A window of 16. A shard's rows of one round are about 0.4 MB at ten times (estimated), which is more than a socket holds by default. Buffers would have meant lockstep |
| Rows | Shared memory (not built); or sockets | Sockets. A dead child then closes them, which is how its fall is seen |
| One part fails | Start only that one again (not built); or all | All. One part alone would need the others' messages since the seal. Two other zones confirm meanwhile |
| Turns at a change of layout | Slots of log time (not built); or asking the peers | Asking. A start takes from 2 s to far longer, and no slot fits both |
| A host's action reads an instance's signal | Every service in every shard; or one busy shard | One busy shard, since rations would differ otherwise. Such a policy does not scale out |

## Numbers

| `bench storm`, 50 s, one run each | layout | load average | missed | p99 | cores at peak, five members: shards, dealers, arbiters, histories |
|---|---|---|---|---|---|
| Seed 705 | 4 shards, fixed | 62 | 0 of 1,280 | 4.2 s | 2.3, 0.7, 0.6, 0.4 |
| Seed 708, twice | 2 shards, chosen | 37 to 69 | 0 of 2,535 | 3.6 s | 4.2, 1.8, 1.2, 0.7 |
| Seed 706, three times | 2 shards, chosen | 55 | 0 of 3,909 | 9.9 s | 4.5, 2.4, 1.3, 0.7 |

No promise was broken. The busiest threads waited for a core about half of the time, and there was no control, so these times say little of the design.
Workers took more than any part of the gate, 7.8 to 7.9 cores. Patches were acknowledged late, with p99s of 5.7, 4.3 and 14.5 s, and the cause was not found.

| The dealer, replayed | cores in the storm | in ordinary seconds | busiest second |
|---|---|---|---|
| That storm, 4 shards, under a profiler | 0.13 | 0.05 | 0.22 |
| A hard storm tiled ten times, 8 shards | 1.00 | 0.33 | 1.76 |

That leaves out unpacking frames and sending. At ten times `World.apply` is 25% of it, resolving and routing rows 17%, gathering them 11%, the outline's changes 10%, receipts 6% and cuts 4%.

| One process, ms of CPU a second | before the cut (`8ab0d52`) | after | |
|---|---|---|---|
| A hard storm | 877 | 920 | +5% |
| Its ordinary seconds | 176 | 217 | +23% |
| An ordinary run | 123 | 136 | +11% |

Both ran side by side on one core, once, and made the same decisions. Peak memory was 562 and 502 MB in the storm. "After" includes all else that landed meanwhile, such as new conditions and the history's view.
The goal was 5%, so it is missed in ordinary traffic. The outline, the view, the pass's bulletin and the cues take 2 to 4% each.

## Wrong guesses

- **The dealer was budgeted at 0.3 of a core at ten times, and to last until 25.** A hard storm fills it at ten, so it is now the gate's first limit. Its profile is flat. The next steps are to gather and send rows on another thread, to make the outline's changes once a round, and to apply a move in C.
- **A heartbeat was thought enough to tell a paused child.** A starved child that was still importing its modules was ended as frozen, which could have repeated for ever. CPU time now counts as life too.
- **The history was thought to be small.** It held 620 MB at three times, because it had folded the first inventory as one process before it chose to divide. Collecting at once freed nothing, and it stayed at 415 MB at twice the size. Collecting 2 s later leaves 215 to 250.
- **Captures were thought safe once samples announced their writes.** The hand-over from 0.6.0 wrote rows in place too. The rig's check found it as soon as the gate used lazy captures.
- **Checkpoints by partition made the gate's tests three times slower,** since the rig took two at every entry. It now compares the same captures in one part.

## An open failure

`galewatch chaos --seed 710 --duration 60` with two shards a member broke P6 `REJOINS` on four cores that a benchmark was also using. After bits were flipped on n5, its gate stayed behind, started over
at each of three seals, and was never ready. The same seed on all 32 cores kept every promise through eight faults. That points to starvation and does not prove it, since one process was not tried on the four cores.
A start took 8 to 11 s there, so starting over at each seal may itself have kept the gate behind. It is bug 707.
