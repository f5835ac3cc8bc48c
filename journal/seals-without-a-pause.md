# Seals without a pause

**The problem.** A seal copied a gate's whole state at once, and wrote it as one file. A model-run stress test of 0.7.0 found a pause of 0.3 s at Northgale's size, and of 1.2 to 4.3 s at ten times.
There the file was 344 MB, which is over the limit of a message, so a wiped member could not have fetched it (half of bug 544). And only one process could write it.

## Taking the state

Rows of samples are 95% of the state. `experiments/seal_pause` seals in the middle of a recorded hard storm at Northgale's size, and goes on folding for 3 s.
With no seal, the fold takes 2.45 to 2.50 s of CPU. Three runs each, in turns, at a load average of 7 to 13:

| way | pause, ms | more memory, MB | all CPU, s | written after, s |
|---|---|---|---|---|
| Copy all rows, and write on a thread | 275 to 299 | 139 to 147 | 3.3 to 4.0 | 1.6 to 1.8 |
| `fork`, and write in the child | 11 to 20 | 224 to 237 | 3.8 to 4.3 | 0.8 to 1.0 |
| **Copy a series' rows before they change,** unless they have been written | 16 to 28 | 80 to 101 | 3.6 to 4.4 | 1.8 to 1.9 |

The third was chosen for its memory. It saves no CPU over the first, and may cost some: the ranges overlap. `fork` finishes soonest, but the child's reference counts copy the Python heap,
a process with threads may fork while a lock is held, and the simulator could not run it. In one ordinary run of an earlier version, the three took 100, 190 and 26 MB more. That is weak evidence, since the control grew by 72.

- **Writing only what changed since the last seal** was not built. Every series reports between two seals, so all rows change.
- **A wrong guess:** that NumPy would do for the copying. Each of its calls gives the interpreter away, so beside a busy fold the writer took 2.4 s. In C it takes 1.8.
- **The risk** is a write to a table that does not call `announce` first. The gate's test rig compares a capture from before every entry with what it reads afterwards, and the simulator does so over longer spans.

## Storing rows

CPU time for the 125 MB of rows of one such seal, in ms, one run each:

| layout | rearranging | SHA-256 | zstd, level 1 | on disk, MB |
|---|---|---|---|---|
| Row by row | 0 | 85 | 292 | 30.4 |
| Columns of 64 bits that vary | 107 | 64 | 202 | 22.7 |
| Planes of bytes | 156 | 72 | 109 | 20.5 |
| **Planes of the bytes that vary** | 68 | 50 | 112 | 19.9 |

## The same files from any layout

Ledgers and proofs name instances that have left, and a slice may have given those numbers to others by the next seal. Renumbering them at each seal would need the old mapping, and a walk of every ledger.
So they hold the fleet's numbers even while live, and a seal renumbers only keys and rows.

A file for each partition would cost a small fleet 70 files a seal. Runs of partitions share a file, by the fleet's size alone, and small parts lie in the manifest.

The first version wrote the history's full chunks only as its section was read, which was under the last part's lock. Sealing then stopped for good, as the test of a full disk showed.

## At ten times

The same storm, tiled, at its height, with 30,500 watches. CPU time in one process, three captures each. No cluster ran.

| | pause, ms | writing, s | opening, s |
|---|---|---|---|
| The dealer | 83 to 84 | | 2.0 for the world, 0.3 for its cutter, and 0.1 for each slice |
| The arbiter | 4 | | 0.1 to decode |
| One shard of eight | 10 to 17 | 0.45 | 1.0 to 1.2 |
| One shard with everything | 284 to 297 | 6.6, with all the rest | |

The seal is 69 files and 249 MB, and the largest has 5.8 MB. Checking them all takes 1.2 s, on four threads. Three slices that opened the whole shard's seal wrote the same bytes for each of their partitions.

**Left.** A shard sorts and encodes its watches at once, which is nearly all of its pause. So ten times needs four shards or more to stay under 0.1 s. The dealer's pause grows with the fleet, and passes 0.1 s near twelve times.

**How often.** The work that calls for an early seal was fixed, so from 2.3 times Northgale even a quiet fleet sealed every 10 s. It now grows with the fleet, as the number of shards does.

## An epoch's pause

An epoch of the catalog frees 212,000 slots at ten times. The proposed cure was small epochs that store only the freed names. But the whole catalog's JSON takes just 36 ms,
and every epoch makes gateways and workers drop their caches, so thirteen times as many might cost more than they save. Most of the time went on tuples and dictionaries, and columns replaced those.

| three runs, load average 16 | before, ms | after, ms |
|---|---|---|
| Applying the patch that closes it | 390 to 506 | 151 to 192, and 284 in a fourth run |
| Cutting it for eight shards | 28 to 60 | 12 to 20 |
| The first late event that needs a former name | 79 to 96 | 16 to 25 |

These are of a world that had just been unpacked. [Slices](slices.md) measured 1.0 to 1.3 s before, in a process that had replayed the whole log, so a running dealer may take twice as long as this table says.
