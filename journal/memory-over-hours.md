# Memory over hours

The goal was 700 MB a machine, and within 5% from minute 15 to 45. **Both are missed.** In [the hour of faults](an-hour-of-faults.md), at `39ed4a00`, a machine's resident memory was:

| MiB | gate | worker | gateway | log | executor | supervisor | all |
|---|---|---|---|---|---|---|---|
| Minute 2, 1 minute after a start | 322 | 296 | 112 | 109 | 64 | 39 | 942 |
| Minute 57, 13 minutes after a start | 695 | 526 | 187 | 132 | 77 | 39 | 1,656 |

## What grows

`python -m benchmarks.beliefs.growth` runs 0.03 of the fleet on virtual time, with churn and rollouts, and counts what each field holds. It has no storms, and its fleet does not obey rollbacks.
A live cluster of 0.05 (seed 7402, 16 minutes, 40 changes and 3 incidents a second, no faults) had the same census taken in each process. Neither showed a large field that has no bound.

| state | MB at full size | bound |
|---|---|---|
| Each service's deploys and verdicts, in the gate and again in the worker | 75 after three hours, still rising | 16 versions a service. By that rate, about 600 MB |
| Targets' past actions, in the arbiter, the history's view and the worker | 25, 30 and 15 after an hour | An hour, and 8 rollbacks a service |
| Instances that left, in the gate and the worker | 50 | Five minutes |
| The arbiter's kept plans | 20 after three hours | 16,384 needs |
| Rows and names of instances that left | A quarter more slots | An epoch ([bug 546](bug-546-memory-after-turnover.md)) |

In the small cluster, the gateway, executor, log and supervisor were level from minute 4. The gate and the worker were not, and a machine went from 539 to 640 MB by minute 16.

## Options

| option | verdict |
|---|---|
| **Keep a value as MessagePack once it is 90 s old** (`compacting.py`) | Chosen for deploys, the view's targets and the worker's standings. Deploys take 27 MB in place of 75 after three hours, and the view's targets about 10 in place of 37 |
| **Empty the arbiter's kept plans every two minutes** | Chosen. It saves those 20 MB |
| Pack every value as it is stored | Not built. A scraped version replaces its service's history every few seconds |
| Forget old verdicts | Not built. They decide which version is the last good one |
| Pack the arbiter's own targets, and the rows of instances that left | Not built, for lack of time to test them. Perhaps 20 MB and 40 MB |
| Fewer imports | Not built. The largest that could go is NumPy in the executor, at 12 MB, and the types of the gate's messages import it |

By the census, a gate and a worker together gain 48 MB from minute 15 to 45, where they gained 84. Both figures leave out the view's answers, whose fixed bound the small fleet overstates.

## At full size

The hour's own log was replayed through one gate and one worker in one process, with no restarts or seals. The variant is `39ed4a00` with only this change. Each ran once, in MB:

| minute | 5 | 15 | 25 | 35 | 45 |
|---|---|---|---|---|---|
| Before | 651 | 820 | 900 | 965 | 1,018 |
| After | 646 | 794 | 852 | 897 | 928 |

The digests and the worker's votes were the same every five minutes, and so was the last checkpoint.
They took 614 CPU-seconds before and 702 after, but the second had a busier host. Raced on one core for the first five minutes, at a load average of 15, the change cost 1.2%. Encoding the last snapshot took 0.77 s in place of 0.53, since packed histories are decoded first. No full-size cluster has run for long with the change.

## Wrong guesses, and what is left

- **The small fleet promised 48 MB, and the real log gained 134.** That log has a storm every two minutes, and 21,000 services had deployed by minute 45. The difference was not traced field by field.
- I suspected fragmented arenas. The live gate's pools were 97% full, with 307 MiB of objects. A gate that had only loaded the last snapshot took 426 MB. What else the live one held was not traced.
- Packing gives nothing back just after a restart: that gate went from 426 to 440 MB, since a snapshot is decoded whole first. Later objects can use the holes.

**The floor.** The six processes' imports alone are 301 MiB, and rows are about 125 in each of two processes. With the worlds' [200](an-ordinary-day.md#what-is-left) that is over 700 before any deploy is remembered.
