# A harder storm, and a harness for ten times

All figures are model-run, on four virtual cores that other work shared, with a gauge of 39 to 64 ms and a load average of 35 to 95. Trust CPU time, and not wall time.

## The hard storm

The benchmark's storm gave 0.7.0 a p99 of 3.5 s, and an outside generator's gave it 9 to 12. That one had 1,790 required actions in the burst against about 1,100, and text on its bad samples.

The first guess was that half as many incidents again would bring half as many required actions again. They did not.

| incidents for a group | the extra ones | run at scale | required in the burst, for scale 1 |
|---|---|---|---|
| 1.5 | As the others: 37% are deploys | 0.25 | 1,540; 1,620 by 0.7.0's checker |
| 1.8 | 65% are deploys | 0.12 | 1,850 |
| 1.8 | The same, on an overloaded cluster | 0.25 | 1,620 |
| 1.85 | The same | 0.1 | 1,910 |
| 1.85 | The same, on a quiet host of 32 cores | 1 | 1,729 and 1,754; 1,837 to 1,886 for 0.7.0, whose p99 was 9.3, 7.2 and 7.0 s |
| **2.05** | The same | 0.1 | 2,190 |

Small runs overstated the count at full size, so the storm was made a tenth larger once more.

Racks' budgets and the rule about a service's last host forbid about one drain in six. A rollback and a drain on the same host wait for each other, sometimes until the burst is over.
A slow cluster makes them wait longer, so overload lowers the count. The extra incidents are mostly deploys because the budget for throttles would otherwise bind.

A checker knows only its own release's rules: this one called a rollback of 0.7.0's inadmissible, and required 423 actions where 0.7.0's required 443.
So `--program` now lets that program judge its own run, and this build computes the figures from its verdict. The record's format must therefore stay readable by the last release.

The first hard storms also broke `ADMISSIBLE` on this release's own gate, when a failing deploy's one healthy instance moved. That was the gate's fault, and is fixed.

## The load

At ten times, each load process built the whole fleet, in 16 s and 0.9 GB, and ordinary traffic got one process because only events were counted.
`benchmarks/scale/load_alone.py` measures the load against a sink, with TLS.

| change | gain by itself |
|---|---|
| Build the fleet once, and give each process its producers, pickled | A process holds 150 to 270 MB, and all are ready in 9 to 16 s |
| Deal services to the lanes of changes in one pass | Planning the churn takes 3.3 s, where it took 10 |
| Tell a rollback to the one producer that has the service | Not timed. Every producer used to search its rows for it |
| Join lines with `bytes.join`, from arrays of objects | No clear gain over dropping NUL padding: 230 to 370 ns an event, against 210 to 330. The likely cause is a cache miss for each piece's reference count. **Replaced** |
| Copy padded records so that each overwrites the last one's padding | Raced against `bytes.join` on one core: 135 ns against 231, and 225 against 366 |
| Make events 0.3 s at a time, and not for each tick | Ordinary traffic: 297 ns an event against 780, and 522 against 1,324. No gain in a burst |
| Connect in the second before the start | That second's p99 lateness fell from 712 ms to 4 |

Overlapping copies and making events ahead together took half of a hard storm at ten times from 3.35 cores to 2.87 in its burst, so the whole needs about 5.7.
Ordinary traffic at ten times takes 1.9 to 2.6 cores, mostly for its 3,000 requests a second. A C module would have cut more, but would have put the harness's code into the product's library.

The whole burst was never sent at once, since four cores cannot hold it. Half of it and a quarter of it kept their rates, as did the whole ordinary load. At p99, batches left 23 to 79 ms late, while an idle process's timer rang 8 to 10 ms late.
In the two runs that measured it, a load process waited for a core 41 and 46% of the time. The figures now give that share for every kind of process.

The mock target moved to a process of its own. At ten times it answers about 2,000 calls a second, and it shared an event loop with the code that times decisions.
Load machines now ask it for rollbacks. Before, a split load never replaced a rolled-back service's instances, and so was an easier workload than a whole one.

## Tiling a log

Recording ten times needs a cluster that holds ten times, so `benchmarks/replay` makes such a log from renamed copies. The prototype dropped claims and results, since an action's id holds its number, and that left the arbiter too little to do.
The tiler now folds the new log as it writes it, and plays the executors. Three copies give exactly three times the decisions of each outcome.
A hundred copies of a tenth of the fleet take three minutes, and give 13,738 actions where 21,300 would be in proportion. The shortfall is about what the ration of 250 rollbacks a second would hold back, but that was not traced.

## On a quiet host

One run of `python benchmarks/scale/load_alone.py DIR --tls --sinks 3` on 32 idle cores, with a gauge of 57 ms, sent the whole load of ten times. It took 4.4 cores, and 6.8 in the burst.
Batches and changes left under 4 ms late at p99.

At scale 1 the hard storm has 1,904 to 2,077 required actions in its burst. It took 0.7.0 8.8, 7.9 and 6.8 s at p99, so only one run of three was over the 8 s that was asked for.
