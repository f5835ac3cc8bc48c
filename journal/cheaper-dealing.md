# A cheaper dealer and feeder

## The problem

[On fifteen machines](ten-times-live.md) the dealer and the feeder each filled a core, and stayed there. A dealer that lags makes gateways' names stale,
so frames hold more strays and rows of instances that have left. Each such row ran Python in both processes, so they lagged more.
The budget for each was 0.6 of a core at 6,000,000 rows, 2,000 frames and 1,900 patches a second.

## Logs

- **Hard:** a hard storm, tiled to ten times and then cut into frames of 3,000 rows between single patches, as `benchmarks.replay interleave` does. Its ordinary seconds have frames of 1,000.
- **Stale:** a storm at ten times from a starved host, cut the same way and sped up to 6,000,000 rows a second. It has few patches, and 1.8% strays.

Old and new took turns on one core, with stubs for the shards, the arbiter and the workers, and no sockets or surveys. The load average was 20 to 70 on 32 cores, and the same code moved by a fifth between runs.
So trust the ratios. On both logs, each consumer got the same rows and strays' names as before.

| cores | before | after |
|---|---|---|
| Dealer, stale | 1.88 | 0.50 |
| The same, in passes twelve times as long | 2.06 | 0.55 |
| Feeder, stale | 2.19 | 0.56 |
| Dealer, hard: storm | 0.95, 0.98 | 0.60, 0.62 |
| Dealer, hard: ordinary | 0.21, 0.23 | 0.15, 0.17 |
| Feeder, hard: storm | 0.85 | 0.53 |
| Feeder, hard: ordinary | 0.17 | 0.11 |

"After" includes a cheaper `World.apply`, which is about a third of the gain on the hard log.

In the next run on fifteen machines, five dealers took 0.33 to 0.60 of a core ordinarily and up to 0.87 during and after the storm, over spans of 2 s, and held 580 to 660 MB.
Feeders took 0.3 to 0.4 ordinarily, and up to 0.95. That storm went in at only 3,500,000 rows a second. So the collapse is gone, and the budget is not met live.
Dealers were busiest after the storm. That was not profiled. Patches' senders were then up to 20 s behind and catching up, and a seal fell there.
Names took 11% of the dealer, partly because a gateway that first asked about an empty fleet was told aliases for ever.

## What each change gained

| change | by itself |
|---|---|
| Remember each name's answer in C, and scatter rows to all consumers in one sweep | Stale: 2.09 to 0.58, not raced. Hard: 7% |
| Parse frames' columns and details in C | 6% of the dealer |
| Readers in one or two bytes a slot, fetched ahead. One call packs a worker's columns, and a step that all workers get is encoded once | 18% of the feeder |
| A host's services in C, and fewer steps for each entry and receipt | 5% of the dealer, and 11% ordinarily |
| No reading thread. A sender leaves only what the socket refuses to a thread | Not raced. The thread had 22 to 28% of the live samples, of which half was decoding |
| Encode each renumbering once for all gateways | Not raced. It had 5% of the live samples |
| Huge pages and a higher threshold for `mmap` in the feeder | Not raced |
| [Drop old receipts in batches](bug-955-keyed-patches-slow-down.md) | 109 µs to 7 for a keyed patch, once the table is full |

The stale log has 908,000 strays. Its frames have 367,000 distinct names between them, and the whole log 38,500. So listing each frame's distinct names,
which was the plan, would have saved 60%, and remembering them across frames saves 96%. The format of frames did not have to change.
A patch forgets the answers about the services, hosts and tenants that it moved. At first growth forgot none, which was wrong: it can give a dropped signal's numbers to other subjects. I found that by rereading, and it has a test.

There is room for 131,072 answers. More distinct unknown subjects of declared signals than that, sent in turn, run Python for each row again. So does each stray fact or notice.
A shard still runs Python for each sample of an instance that its service has yet to list.

## What failed

| idea | result |
|---|---|
| Route a whole pass at once, and apply its patches back to back | 4% as a bound, measured by routing wrongly. I had blamed the rows for emptying the cache between patches |
| Encode each cue at once, while it is in the cache | 1 to 2% |
| A host's services by a comprehension in place of NumPy | 1% worse. The cost was cache misses, which only C overlaps |
| Convert doubles in vectors when packing and unpacking | None: 6.2 ns a row against 6.7, and 3.3 against 3.3 |
| A zstd block for each plane of a frame | 10% fewer bytes, but 12 ns a row to decompress against 8, and twice the time to compress |
| A ring of shared memory to each shard | 53 µs for 300 KB, against 53 to 59 by the socket. Waking the reader is 20 of those |

## Doing it once in a zone

The feeder repeats the dealer's decoding, resolving and patches. By its profile those are half of it, so 0.27 of a core, and its `World` is 330 MB.
Neither rival was built, and their figures are worked out from those shares.

| design | cores in all | busiest thread | verdict |
|---|---|---|---|
| Two processes | 1.14 | 0.61 | Kept |
| The dealer also cuts for workers | 0.87 | 0.87, and over 1 with its sockets | It fills the one thread that every decision waits for, and each worker's opening would stop the gate |
| The dealer sends the feeder resolved rows | About 1.08 | About 0.67 | The feeder still needs its `World` for openings and moves, so no memory is saved |

Members' cores were 70 to 95% busy in that storm, and workers' machines under half. A feeder on a worker's machine would free 0.55 of a member's 7 busy cores.
It needs a process of its own there, a place in the roster so that workers find it, and a rule for its loss. That was not built.

## What is left

The profile is flat. Rows take about 25 ns each in C, of which zstd has 6 and two look-ups that miss the cache 7. The rest is Python for each patch, frame and vote.
