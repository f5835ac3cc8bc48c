# Bug 2112: memory does not level off

A model-run tester saw workers grow 41%, a feeder 58% and a gate's history 45% in 14 minutes of faults. Each had another cause.

| what grew | why | bound before | now |
|---|---|---|---|
| The feeder | Each time that it lost its gate, its old `World` was left in a cycle, and Python's collector all but never looks at old objects | **None** | Freed within about 30 s |
| The arbiter | Each edit of the policy left its old tables in a cycle, through `Holds` | **None** | The same |
| Workers | One that starts over loads new beliefs beside the old. glibc keeps the holes: 28 MB of a rise of 37 | Level after some eight times | Left |
| The history | It kept 20,000 states of actions for executors that lag | That count | A minute |
| The arbiter's plans | Each held a timeline, even of a service that had left | 16,384 needs | A minute |
| Timelines, in shards and workers | 1 to 2 KB a deploy | 16 versions a service, after many hours | Compressed while idle: 1.1 KB for 30 KB |

`node/memory.py` now runs a full collection in every process that holds the fleet, so no cycle has to be found by hand. `evidence/deploys/timeline_store.py` compresses the timelines.

## Real runs

`bench storm --scale 0.15 --seed 32`, with a storm every two minutes and `GALEWATCH_PROCESSES=workers=2,shards=2`. Each ran once, at a load average of 15 to 150. Figures are one machine's anonymous MB.

| with no restarts, minute | 5 | 11 | 17 | 23 |
|---|---|---|---|---|
| History, before | 78 | 91 | 109 | 120 |
| History, after | 75 | 88 | 93 | 94 |
| Feeder, before | 53 | 56 | 56 | 56 |
| Feeder, after | 52 | 56 | 56 | 57 |
| A worker, before | 60 | 63 | 65 | 67 |
| A worker, after | 61 | 63 | 65 | 66 |
| Dealer, after | 52 | 56 | 62 | 66 |

That "after" has every change but the collection. By minute 34 its history had 102 MB, its feeder 57 and its worker 66. The answers of neither run were checked.

| one machine's gate killed every 28 s, times | 0 | 1 | 3 | 5 | 10 | 20 |
|---|---|---|---|---|---|---|
| Feeder, before | 56 | 66 | 79 | 100 | | |
| Feeder, after | 51 | 60 | 65 | 65 | 66 | 66 |
| A worker, before | 66 | 75 | 95 | 101 | | |
| A worker, after | 57 | 66 | 82 | 85 | 91 | 93 |

That last run has every change. It kept every promise, with a p99 of 2.2 s.

## What still fills

**No real run was long enough for all of these to fill.** The test of simulated weeks shows that the first three do.

- An hour of actions, and 8 rollbacks and 16 versions a service.
- 30 days of targets that left under an action.
- The ranks of 100,000 targets' fences.
- The dealer's 100,000 changes of names for gateways, which is its 0.5 MB a minute above, and 262,144 receipts of patches.
- The index of decisions, at 10 bytes each. It has no bound, which `tests/known_bugs/test_growing_index.py` shows.

Over ten simulated hours with 200 services, from the first hour to the last, a gate gained 2.2 MB in place of 3.2, and a worker 1.2 in place of 1.9. That fleet had four times the usual churn, which keeps a third of the timelines open.

## Cost

A full collection of a gate with 40,000 services stops it for 50 to 60 ms. It gets at most 0.2% of the time, so a larger one is collected less often. The pause was not measured at 400,000.
Opening a full timeline takes 34 µs, which a snapshot pays for each service on its own thread. An executor that is over a minute behind gets its whole list.

## Wrong guesses

- Runs with no faults hid the worst leak. It showed when a census counted garbage after gates had been killed.
- I feared that zstd, which lets go of the interpreter, would make a snapshot wait for the fold at each service. Beside a spinning thread a read took 58 to 69 µs, and 53 to 80 as plain MessagePack, which is 7.4 KB. So it is compressed.
- [Memory over hours](memory-over-hours.md) describes packing that was never landed. It is in `experiments/unlanded-tuning.patch`.

The tests are in `tests/memory/`. `test_weeks.py` counts every field of a gate, a feeder and workers over 64 days in which no name is used twice, and `test_starting_over.py` kills a real feeder's gate.
