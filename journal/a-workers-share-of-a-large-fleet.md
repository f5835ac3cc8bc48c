# A worker's share of a large fleet

## The problem

A worker reads only its own slice, but it weighs other causes from a graph of the whole fleet, and from every other worker's bulletin. Whatever it pays for those is paid by all 20 to 28 workers of each zone, so it grows with the square of the fleet.
A replay at ten times hides that. So I read the code for anything that passes over the whole fleet, and timed each such step on tables of a hundred times' size.

A recorded ordinary day gave the rates. At a hundred times, 23,000 instances come or go each second, 230,000 series have an elevated newest sample, and some 450,000 services will have been deployed within the rollback's window.

## Each change by itself

These are one worker's costs, in CPU time, at load averages of about 25. Each is one run. The first three rows are from `python -m benchmarks.beliefs.large_fleet`, and a copy of it for the old classes.
The next three are from a slice of 200,000 services that lists 1,000,000 hosts and 120,000 groups, with no evidence.

| | before | after | how |
|---|---|---|---|
| Following the fleet's moves | 59 ms/s, and a pause of 1.4 s twice a minute | 6 ms/s, and no pause | Instances are in linked lists. They were in sorted arrays, which were sorted again whenever 5% had moved |
| Taking bulletins | 14.3 MB/s; 45 ms/s | 0.5 MB/s; 10 ms/s | Only changes are sent. See below |
| Opening the graph | 2.6 s | 1.1 s | Nothing is sorted, and names stay packed |
| Comparing beliefs, every 5 s | 220 ms | 45 ms | Peers name their groups by number, and only the hosts that the worker reads are looked up |
| Weighing its groups, every 30 s | 130 ms | 60 ms | The same |
| Drawing a new sample, every 30 s | 130 ms | Nothing | The order of services was the same every time, so it is kept |
| A new worker's first summaries, by count | 385 MB sent | 14 MB | Each peer is asked only for its own slots |
| A loading worker's request, to each shard, by count | 227,000 names | 4,300 | It names its groups, and not their targets |

The pause was the worst of these. Every worker of every zone follows the same moves, so all would have stopped at the same moment.
The linked lists take about 100 MB more in each worker. A replay of two workers with slices made the same number of calls, votes and bytes before and after.

### Bulletins

| option | verdict |
|---|---|
| Leave out series with only one elevated sample, which are nearly all noise | It changes what surveys find, and so perhaps which rollbacks are wrong |
| Send the states that have changed since a time, into one array | When a worker dies, another zone's speak for its groups. Nothing then says which of the array's entries were the dead one's |
| Send the changes since a time, and check the result by a hash | The member gathers for many readers, and must ask from the oldest time. One reader that restarts would make it send everything to all |
| **Name each edition by its hash, and send the changes since the one that the reader holds** | Chosen. Changes cannot be applied to the wrong base, so restarts and lost answers need no rule of their own. Readers count the marks of all the editions that they hold, so two may overlap |

## A need's cost stays flat

In a storm, 60% of a worker is not the fold: a fifth goes on surveys, a seventh on reading needs' evidence, and the rest on questions, the stand-in and bookkeeping. My guess was that much of that is done again for nothing. A trace of 3,000 needs showed otherwise.
In each zone a need that gets a call has its evidence read 4.2 times, and each time its samples or its slot have changed. A rollback takes 1.5 whole surveys.

`benchmarks/beliefs/replay.py race`, with a whole worker on seed 4301. The ratios are the median and the range of three runs, at load averages of 60 to 100.

| | ordinary | storm | votes | verdict |
|---|---|---|---|---|
| Fewer look-ups for each need and patch | 0.98 (0.98-0.99) | 1.00 (0.97-1.00) | The same | Kept |
| And no work on a need that others' votes have settled (`experiments/late-yeses.patch`) | 0.96 (0.95-0.97) | 0.98 (0.95-0.99) | A quarter fewer | Left out. A decision would wait for both of two workers, and not for the two quickest of four. What the gates would save was not measured |

**So an action costs a worker about what it did.** The goal of 10 ms for an action with its votes is not met.

## Compiling

A flat profile suggests compiling it all. I tried two compilers on a scratch copy, with gcc at `-O2`, and raced each against the same source uncompiled. **Neither helps.** The load average was 59 to 66, and the votes were the same.

| | worker: ordinary | worker: storm | shard: ordinary | shard: storm | build | changes to the source |
|---|---|---|---|---|---|---|
| Cython 3.3, with no types: 117 modules of replicas, evidence, shards and patches | 1.16 (1.15-1.18) | 1.06 (1.05-1.07) | 1.06 (1.06-1.08) | 1.02 (1.01-1.04) | 10 CPU-minutes, 24 MB | 15 modules did not compile: a starred list in `min` or `max`, `:=` in a subscript, and crashes of the compiler. I mended 14 |
| mypyc: 11 modules of voting, surveys and foresight | 0.98 | 0.99 (0.97-1.00) | | | 45 CPU-seconds | Plain tuples could no longer stand for named ones |
| mypyc: 76 modules | It did not start | | | | 5 CPU-minutes | I left out the 38 modules with structs, one that crashed it, and three whose objects have weak references. An uncompiled class then could not inherit from a compiled one |

Cython's replays also took 165 to 185 MB more, which I did not trace. My guess at the cause of the rest: the time goes on dictionaries, allocation and calls into NumPy and C, which stay the same, and Python 3.11's specialised bytecode already makes attribute reads cheaper than untyped C does.
Typed classes throughout might gain more, but that is a rewrite, and it was not measured.

## What stands in the way

- Each worker still holds the whole graph, which is about half a gigabyte at a hundred times, and a link to every other worker.
- With sites, a worker's first survey takes a step of Python for each of the fleet's services. So does the first after the catalog has grown.
- A change of its groups pauses a worker for 70 ms at a hundred times.
- When a machine dies or returns, every worker of its zone loads afresh (twice, if the others then add workers), and the other four zones vote meanwhile. See [slow loading](slow-loading.md).
