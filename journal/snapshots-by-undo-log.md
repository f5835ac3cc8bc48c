# Snapshots by an undo log, and the other pauses of a large inventory

## The problem

Five gates seal at the same entry, so a pause of their dealers is a pause of all decisions. At a hundred times a seal stopped the dealer for 0.33 s, twice a minute, and then took the interpreter for 3 s. The goal was that no step which grows with the fleet takes over 0.1 s.

With [packed names](packed-names.md) a world is about 750 MB of columns. Copying is quick, but fresh memory is not.

| copying 192 MB of numbers | seconds |
|---|---|
| Into fresh pages | 0.33 to 0.39 |
| The same, on four threads | 0.07 to 0.08 |
| Into pages that were used before | 0.07 |

The load average was 98, and huge pages were asked for.

## The options

| option | why not, or why |
|---|---|
| Copy on four threads | It would take about 0.3 s, on cores that a busy member does not have |
| Keep a second set of pages to copy into | It doubles the memory, and still takes 0.25 s |
| Fork | The writer would then fault on most of the pages that it touches, and lose its huge pages |
| **Copy on the reader's thread, while the writer keeps an undo log** | Chosen |

While a snapshot is unread, the writer appends a slot's old values to a log before it writes the slot. The reader copies the columns as they change, and then puts back the earliest logged values of each slot (`native/snapshots.py`).
Only `map.c` writes instances, and only `Patcher` writes targets, so there are few places that log. A step that writes many slots, such as an epoch, first completes any pending copy itself.

`tests/policy/test_retired.py` packs worlds on another thread while moves and patches go on, and compares each with the world as it was.

## The other steps

- **Lists of instances were repacked.** A changed list was written after all the others, and all were packed afresh when the spare quarter was used. By the benchmark's rates that would have been every 12 s at a hundred times, for over 0.1 s. It was found by reading, since no run had been long enough. Lists now change in place, in blocks of 32-bit numbers.
- **Growth copied every column.** Columns now have addresses reserved behind them, so only the new quarter is written.
- **A starting gate described each target in Python,** and the commons and every decider took them one by one. They now travel as columns, for a restart and for a founding alike.

These are from `benchmarks/scale/large_fleet.py` at a hundred times, at a gauge of 57 to 61 ms and a load average of 60 to 100. The earlier figures are from [the founding's entry](founding-a-large-fleet.md). A range is of several runs.

| seconds | before | after |
|---|---|---|
| A seal's pause, just after the founding | 0.33 | Under 0.01 |
| The same, with 700,000 instances that lately left | Not measured | 0.26 at first, and 0.04 once those were in a plain dictionary |
| A gateway asks for all names | Not measured | 0.01 |
| The catalog grows by a quarter: the dealer; the feeder | 1.0; 2.9 | 0.11 to 0.36; 0.5 |
| A dealer opens the arbiter | 19 | 3 to 5 |
| It opens 32 shards | 21 | 17 to 18 |
| It folds the founding | 148 | 75 to 83 |
| An epoch in the dealer, with its messages | 2.0 without them | 3.2 at first, and then 1.9 to 2.3 |
| An epoch in the feeder, with its messages | 0.6 without them | 1.1 to 1.6 |
| The feeder opens a worker's share | 0.7 | 0.6 to 1.0, with the bits by which the worker picks its rows |

The figures for growth are of `World.grow` alone, where the earlier ones were of a whole round. A whole round of the dealer's, in which a catalog with no spare slots first grew, still took 0.5 to 0.8 s, and the feeder's took 0.7 to 1.4.

## What stands in the way now

**An epoch still stops the dealer for two seconds,** about every five minutes at a hundred times. Its profile is flat. The closed catalog takes 0.7 s, even with four threads to compress it. Cutting and encoding the 2.4 million freed slots for the shards take 0.6, freeing them 0.3, and choosing them 0.1.
The closed catalog then passes through the commons to the history, and is kept for ever. A gateway follows an epoch on a copy of its tables, which takes 2.4 s on another thread, and a gigabyte.

Smaller epochs would not help, because the closed catalog and the gateway's copy cost the same however few slots are freed. The way on is to have no epochs. Each round would free the slots that retired minutes ago, to which no frame in flight can refer.
The history would keep only the freed names, with a whole catalog from a seal now and then. That changes how every reader of old frames finds their names.

**A worker's opening still stops its feeder** for most of a second, spread over the tables of readers, the slice, and a copy of the graph. It delays one zone's votes, and the other zones go on deciding.
