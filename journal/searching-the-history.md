# Searching the history

A filter read every chunk, at 160,000 decisions a second, and decoded it on the fold's own loop. So `why TARGET` for a quiet host would have taken
a minute among ten million decisions. The aim is 200 ms.

## Options

Only the last was built. The others' numbers are estimates.

| option | why not |
|---|---|
| A Bloom filter of targets for each chunk, in the snapshot | 12 MB more in every seal, a hundred false chunks at 1%, and an upgrade that reads every chunk before it seals. It finds no action's outcome |
| Sorted index files, sealed like chunks | The same upgrade, and members must agree on every merge |
| SQLite beside the chunks | A write to a random page for each decision. It checks no page, so damage would leave a silent gap in an answer |
| Columns in memory, searched whole | Chosen. It costs 10 bytes a decision, for ever |

The columns are the target's 32-bit hash, the kind, the outcome, and the action's ending, outcome and chunk. With 16 bits, a search would open 150 false chunks.
Every match is read from its chunk, which settles the target and the time. The index depends on no seal, so histories of 0.4.0 to 0.7.0 need no step.
A first plan was to search the newest rows apart. Adding a row twice changes nothing, so they go in the index too, and there is one path.

Over HTTP, `action_state` and `action_outcome` come only with `actions=1`, because a decision's line is promised never to change.

## Figures

`python -m benchmarks.scale.search`: ten million decisions of 844 bytes about 100,000 hosts, on four cores, with a warm page cache, and without HTTP or a fold.
The load average was 47 and 48, on 32 cores. The first run shared its cores with cluster tests, and had Python's own switch interval.

| median and worst of 20, in ms | first run | second |
|---|---|---|
| A target with no decision | 14, 19 | 9, 11 |
| A target's last 20 | 29, 66 | 29, 44 |
| All of a target's 100 | 241, 452 | 155, 200 |
| The last 20 actions in `why` | 138, 186 | 86, 117 |
| Counts by kind | 0.5, 208 | 0.5, 109 |
| A timer on the fold's loop was late during these, at worst | 24 | 16 |
| The same while the whole index was made | 35 | 40 |

The index took 116 to 122 MiB of memory and 64 of disk. Making it took 52 to 61 s, and loading it 1.4 to 1.6 s.
That is 4 to 5 µs of CPU for a decision, mostly in a thread, beside 6 for writing its chunk and 80 for the whole history process: 1.3% of a core at 2,600 a second.

`python -m benchmarks.scale.asking`, in one storm of 40,000 services at a load of 42. It asked 107 times about the newest decision's target:

| ms | p50 | p90 | p99 | worst |
|---|---|---|---|---|
| A search by target | 44 | 86 | 360 | 767 |
| With `actions=1`, which waits for marks | 73 | 160 | 253 | 364 |
| `why TARGET` | 90 | 198 | 240 | 1,294 |

## What still misses 200 ms

- Each match in a chunk of its own costs 2 ms of CPU, since the whole chunk is unpacked and hashed. So a page of more than about 100 scattered matches is slower.
- The storm's tail. Reads share a loop with the fold, and probably waited for its long passes: the oldest prefix in that run was 1.4 s. That was not traced.
