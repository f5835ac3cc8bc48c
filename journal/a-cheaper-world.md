# A cheaper `World`

A `World` is in every dealer, feeder, shard and worker. At ten times, applying patches was 22% of a dealer and 30% of a feeder, an epoch stopped
both for half a second or more, and a first inventory took 20 s to apply and left 1.1 GB behind.

Figures are for 400,000 services and the patches of a recorded storm, as one thread's time at load averages of 25 to 55. Old and new ran
side by side on different cores, so ranges are wide. "Cold" writes 4 MB before each patch.

| change | measure | before | after |
|---|---|---|---|
| Adjacencies and `shares_host` in one C call. Single items go through memoryviews, and a service with no optional fields skips their code | `apply`, hot; cold, µs | 34 to 48; 62 to 79 | 17 to 32; 34 to 52 |
| A patch about one service that keeps its readers is passed on as it is | `cut`, hot; cold, µs | 6 to 9; 8 to 11 | 2.3 to 3.7; 3.1 to 4.8 |
| The first patch goes by columns, and records no `Naming` | apply; cut; a slice follows, s | 19 to 20; 2.3 to 2.9; 3.1 to 4.5 | 3.2 to 6.2; 0.2 to 0.4; 0.6 to 1.2 |
| Retired slots are arrays, former names are slots, and a closed catalog's numbers are bytes | an epoch, s | 0.50 to 0.57 | 0.08 to 0.15 |
| Tables of series grow into reserved addresses. Once freed memory was given back, copies of them needed fresh pages | a growth, ms, at loads of 70 to 95 | 66 to 129 | 8 to 10 |
| Small services keep no dictionary of ids, equal censuses are shared, and the catalog has its numbers once | a restore, s; MB | 3.4; 368 | 0.9; 265 |
| | a slice opens, s; MB | 0.5 to 0.6; 56 | 0.15 to 0.25; 49 |
| Kept names are copied out of the first patch, and free lists are emptied after it | a founded world and its cutter, MB | 1,110 | 283 |
| `node/memory.py` gives back what has stayed free | a founded shard of six, private MB | 211 | 151 |
| The supervisor loads the gate's modules and `cryptography` only if it uses them | its MB, without TLS | 66 | 30 |

A gate's processes and workers also no longer load `aiohttp`. The parts of the first row were not timed apart.

In a storm on 15 machines afterwards, patching and cutting were 5% of a dealer's and a feeder's samples, and 2% of a shard's and a worker's.

Old and new gave the same `Touched`, slots, former names and state after 4,800 random patches, many of them refused, and for 132 tries at a first
inventory. The order of touched targets was not compared. `tests/policy/test_first_patch.py` keeps the two ways of adding services the same.

## What I guessed wrongly

- **I expected `apply` to fall to a third, and it fell to between a half and two thirds.** NumPy's calls were less of it than the plain Python around
  them. What is left is some thirty calls, none over 1.3 µs, and the cache misses of looking up names.
- I thought that rows between patches made them cold. With a dealer's routing between patches switched off, `apply` took 49 µs in place of 51.
- After the first patch, 270 MB stayed although nothing referred to them. Python keeps up to 2,000 dead tuples of each length. The rare lengths
  came from all over the inventory, and each held its arena. Only a full collection empties those lists, and the product hardly ever runs one.
- A gate that chose its shards before the first inventory still folded it twice on one host. See [bug 903](bug-903-slow-first-start.md).

## Not built

| option | estimate | why not |
|---|---|---|
| All of `Patcher`'s work on instances in C, through Python's own API | `apply` at 7 to 10 µs hot, which saves 0.05 of a dealer's core in a storm | Most of the work is making `Touched` and looking up strings. No kernel handles Python's objects, and the build needs no Python headers |
| A closed catalog as MessagePack | 25 ms less in an epoch. Encoding its 31 MB is half of the pause | The manual promises that every chunk is JSON Lines |
| Fewer slots freed in each epoch | A third less | Each epoch stores a whole catalog, so the history would grow faster |
| 32-bit `series` and adjacencies, and ids in an arena | 50 MB less in a whole world | Many kernels take those arrays as 64-bit |
| An executor without NumPy | About 13 MB | `gate/api.py` and `Need` would have to be split from the evidence and the `World` |
