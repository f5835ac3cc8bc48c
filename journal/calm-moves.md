# Calm moves, and the steps that grew with the fleet

**The decision.** A *calm move* is set beside its service's ledger as one small record, and is written into the ledger only if the service stirs. The look for silent hosts goes by what changed, and a seal by what has evidence.
[Calm rows](calm-rows.md) came with these.

The goal was half the CPU and half the memory of shards and workers on an ordinary day. **The memory is met. The CPU is not,** except in what a shard of a very large fleet spends on healthy series.

## Moves

Five patches in six move one healthy instance of a service with no recent deploy. Each read the leaver's traces into objects, encoded them again, went through every rule of rollouts, and rebuilt the ledger.
Five minutes later a review rebuilt it again, to forget the move. That was a fifth of a shard, and the ledgers were a quarter of its evidence.

A move is calm if the service has one version and is mostly ready before and after, no leaver fires or is in a run, and the last deploy is too old for any verdict to need the move. It is built in three steps:

| step | what it is | a shard's work on patches, as a share of what it was |
|---|---|---|
| 1 | C packs the leaver's rows with the seals' packer, and traces are worked out only if a verdict asks. A calm move skips the rules of rollouts | Not timed apart |
| 2 | Ledgers that are not in use are kept as MessagePack, which a seal only copies. A slice hands a move over without describing the patch | 0.63, with step 1 |
| 3 | The move is a record beside the ledger. A read lays it over the ledger, a write takes it in, and otherwise it lapses after five minutes with no review | 0.53 |

Those are two races on one core, of one shard in two at four times the brief's fleet (load 58).

**One stored form.** A seal has the ledger and the calm moves apart. Only writes take moves in, and writes follow from the log, so the seal is the same in any layout, after any restore, and whatever has been read. On the recorded run of 377 s, one process and three shards that were restored as two wrote the same seals. Seals of 0.9.0 simply have no calm moves.
Packed rows can be read only under the rules that wrote them. So an edit that changes the tables of instances first turns them into traces, and so does a worker that sends a ledger to a peer.

**One thing differs.** A calm move is forgotten after 300 s exactly, where a review came after 300 to 360 s. No stored log decides otherwise, and 584 seeded histories gave the same verdicts as before.

### What failed

- *Step 2 would be enough, and needs no second form.* In one noisy run it made a move a quarter cheaper and the later review half dearer, since both had to decode and encode the ledger. That is why step 3 was built.
- *A round's moves should go to C as columns.* By estimate a slice's runs of moves are one to three long at a hundred times, because hosts that join and leave cut them apart. So it was not built.

## Steps that grew with the fleet

Every shard has a slot for each host, which no replay of a tiled log shows. `python -m benchmarks.scale.large_shard` builds one shard of 32 at a hundred times, with 788,000 healthy series and no patches.
These are three runs of old and new side by side on one core, at a load of about 160, in ms of CPU a second:

| | before | after | by |
|---|---|---|---|
| Steps that look for silence | 17.1 to 17.8 | 2.4 to 2.7 | Counts for each host, kept up from the blocks of slots that changed or fell due. The count of silent series reads no calm row |
| Writing a seal, before compression | 26.7 to 29.7 | 16.1 to 17.2 | Only names with evidence are hashed, and services' partitions are remembered. Calm rows cost a third of that back |
| Other steps | 3.9 to 5.1 | 2.5 to 3.2 | A block's dues are put off together, so it is visited once in two minutes and not 64 times |
| The fold | 9.1 to 10.4 | 9.4 to 10.0 | |
| A seal's pause, and surveys | 1.1 to 1.2 | 1.3 to 2.5 | The pause now lists the occupied slots |
| **In all** | **59 to 63** | **33 to 34** | |
| Memory beside its world | 502 MB | 222 MB | |

*Wrong guess:* a seal could go by what changed. Every row changes every ten seconds. It is now the dearest thing that a calm series costs, at nearly twice its fold, and only rarer seals would cut it much.

## Everything together

One shard in two at the brief's size, from 310 to 350 s of a recorded ordinary run, in two races on one core (load 65). Other work on patches, names and rows landed between the two builds.

| ms a second | before | after |
|---|---|---|
| Patches, without the slice's inventory | 6.7 | 3.9 |
| Time passing, and reviews | 6.2 | 4.6 |
| Silence | 1.8 | 0.9 |
| The fold | 4.1 | 4.7 |
| Notices and facts | 1.1 | 1.2 |
| Needs | 6.4 | 7.1 |
| The rest: picking rows, the inventory, votes and news | 13.1 | 15.8 |
| **In all** | **39.4** | **38.4** |

A fold of that whole fleet has 59 MB of evidence after 45 s, where it had 147. After 350 s it has 95 MB, where it had 202, and its seal has 35 MB before compression, where it had 63. Writing and compressing that took 410 ms, and 450 before.
A worker of the whole fleet, in the first ordinary seconds of a recorded storm, took 0.86 and 0.96 of its CPU in two races (load 113), and 1.04 in the storm. Its votes were the same. That includes other work on workers.

## What stands in the way

- **An ordinary day is not calm.** The brief's fleet has 20 decisions, 9 deploys and about 85 readings of needs a second. Needs, notices and verdicts are about a third of a shard, and their profile is as flat as it was.
- **A healthy deploy is no cheaper.** Its verdict was already the unanimous one. Its notice still derives a timeline, and resets each instance's rows in every table, which keeps them full for five samples.
- A unanimous verdict is taken again in full when the next deploy comes, which is 3% of a gate in a storm. A verdict that waits for its turn relies on that to take in late samples, so it cannot simply be skipped.
- **A survey is a barrier only up to 100,000 services.** At 100 times the brief's fleet, on 25 machines, the dealer spent 31% of its time waiting for 22 shards. A larger fleet's dealer now asks, goes on, and shares the answers a second or two later (`gate/dealer/surveys.py`). Heartbeats fire that much later, and a seal waits for answers on their way. The gain has not been measured.
- A service whose version is scraped has a notice every minute, so its moves are never calm. They gain only step 1.
- Workers, and shards for services that list their instances, still describe each patch before the evidence sees that it is calm. That way a move cost 71 µs where the direct one cost 44.
