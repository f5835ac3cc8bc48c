# Snapshots over several seals

## The problem

The ledger remembers each producer's last 64 batches, in 1.3 kB. Every sealed segment of 32 MiB wrote all of that: 85 MB with the limit of 65,536 producers, encoded on the main thread of all five members at the same moment.
A storm at a hundred times seals three segments a second.

## Options

| option | verdict |
|---|---|
| Remember fewer batches | Rejected. The 64 are a promise. |
| Take a snapshot at every tenth seal, and replay sealed segments at a start | Not built. A start, an `Install`, the archive and retention all rely on the snapshot ending where the open segments begin. The pause would only be rarer. |
| A file of producers beside a small snapshot | Not built. Backups, `recover` and `Install` would each need a second file. |
| Updates that hold the histories that changed | Not built. With many producers a segment changes 16,000 of them, which is 21 MB. |
| **Updates that hold the segment's batches, while a new snapshot is written a few parts at each seal** | Chosen. The file is still the whole state, so its readers did not change. |

Histories are immutable bytes, so a list of them is a frozen copy. A seal writes one part of 2,048 producers, and one more for each 8,192 batches in its segment. So a start replays at most about eight batches for each producer, and a cluster with up to 2,048 producers writes what it did before.
Parts and updates appear only once the log joins records, since 0.9.0 would read the first record and take it for the whole.

## What appending broke

The snapshot used to be replaced and never changed, and three things relied on that.

- A torn update is left out, and its segment is then still open. An update that is lost later looks like an older disk, which the witness exposes.
- After a failed sync the kernel serves bytes that it will never write. So a start writes a file that has updates anew.
- A backup noticed a seal by the snapshot's inode. It now compares the size too, and copies only that much. My first version also compared the change time, and looped for ever in the test whose disk rewrites every file.

## Batches

The leader extended a producer's history twice for each batch, once to judge the next and once when it committed. It now keeps only the uncommitted batches, and builds a history for one that is not plainly the next.

## What it gains

`benchmarks/datapath/producers.py`, in CPU time, one run each at a load average over 200. A round has 800 batches, and a segment 16,000.

| producers | µs a batch, before | after | longest round, before | after |
|---|---|---|---|---|
| 1,000 | 6.6 | 3.1 | 12 ms | 11 ms |
| 20,000 | 11.0 | 4.0 | 69 ms | 14 ms |
| 65,536 | 18.6 | 4.9 | 191 ms | 18 ms |

The first row is the gain of the batches alone, since both write the same snapshot. The rest of the others is the snapshots'.

## What stands in the way now

An `Install` is still one message, of up to about 110 MB, and its receiver restores it in one step.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

Each sealed segment brings the log's own snapshot up to date. With over 2,048 producers, a new snapshot is [written over several seals](../src/galewatch/log/storage/snapshot_file.py), so that no member pauses for it.
