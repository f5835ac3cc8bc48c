# What an ordinary day still costs

The goals at today's size were 40% of 0.7.0's CPU, and 700 MB a machine. **Both are missed:** it is 47% of the CPU, and 922 MB.

All runs are `galewatch bench ordinary --seed 1031`, at load averages of 85 to 140. These four lasted 60 s, in this order. The host was calmer for the last two, and other changes landed meanwhile.

| | cores | peak MB | p99 to a decision, s |
|---|---|---|---|
| Before | 2.56 | 941 | 2.33 |
| 0.7.0 | 5.07 | 1,472 | 2.93 |
| After | 2.29 | 922 | 2.09 |
| 0.7.0 | 4.89 | 1,350 | 2.07 |

The host moves a run's CPU by a tenth, so each gain in CPU was measured within one cluster, with two machines against the other three.

## Each change by itself

| change | gain | cost |
|---|---|---|
| A gate's recent revisions keep no names of a first inventory. One name in each 1,000 bytes had held the whole decoded inventory | 40 MB in a replay. Live, a gate before its first seal went from 314 MB to 275, with the next row | None. Gateways get the aliases whole |
| The resolver's memo is mapped apart from `malloc` | 17 MB less heap in use. What was resident was not measured apart | None |
| Checking a segment keeps no entries | A log after its first scrub: 82 MB to 61 | None |
| A peak of memory has passed even if the process creeps on | Not measured. Without it, the memo's slow growth could put off giving memory back | None |
| A supervisor rests while its peers answer alike | 0.05 cores to 0.03, for five | It reads its own roster up to 1 s later |
| Workers, gateways and executors have Python's arenas on huge pages | 4%, 4% and 3% of their CPU, which is 0.05 cores | Up to 2 MB each |
| Workers and gateways have `malloc` on huge pages too | 3% more of their CPU, and 5% in a hard storm | Up to 5 MB each. Neither this nor the last was run at ten times |

## Wrong guesses

- **A machine's peak fell by only 19 MB.** Huge pages took some back, and a gate's receipts, ledgers and revisions had been filling the inventory's holes, and now take fresh pages. In a long run the first row gains less still.
- **`py-spy --gil --nonblocking` put a sixth of a gate in socket writes.** Sampled by the thread's own CPU time, they are about 3%. On a crowded host, a writer probably loses its core to the process that it wakes.
- A worker seemed to peak 50 MB higher in long runs. That was my own census of its heap.

## What is left

| memory | MB |
|---|---|
| Six interpreters and their imports. Shared libraries, counted in each process, are 125 of it | 310 |
| The fold's rows, in the gate and the worker | 242 |
| Three copies of the catalog, two worlds, the outline, summaries and ledgers | about 200 |
| The log's tail, of two segments | up to 55 |
| A seal's copies, a scrub's file, and free heap | about 90 |

The first two rows and the worlds leave no room under 700. CPU is flat: patches are a quarter of a gate and of a worker, the fold in C under a tenth, and most of the rest is many small calls with cold caches.

| not built | estimate | why not |
|---|---|---|
| A whole worker skips signals that no action reads, as slices do | 57 MB | [Some rollbacks lose their head start](bug-965-a-slice-votes-for-another-version.md), and a new policy needs those signals' past |
| The log's tail drops a sealed segment early | 20 MB | A follower that was away for seconds would need a snapshot |
| A scrub reads its file in pieces | 19 MB at the peak | Errors name bytes by their place in the whole file |
| A supervisor without the command line's imports | 10 MB | It would have to replace its own program |
| The log's arenas on huge pages | About 5% of a follower, in one run | An acknowledgement might wait while the kernel assembles one |
