# Workers that look, survey and wake less

Workers were half of all CPU at ten times Northgale, and nearly filled a core in today's hard storm. [Tuning had run out](cheaper-workers.md), so the plan was to count
steps by their causes and remove whole classes. The goal was half the CPU and half the memory.

**Replays reached 0.62 for a whole worker and 0.68 for ten slices,** and that includes the cheaper fold, patches and verdicts that landed meanwhile. Fewer passes come on top.
Memory missed by far: a zone's workers take 4.2 GB at ten times, against a budget of 2.6.

## Each change by itself

CPU as a share of the commit before, raced on one core at load averages of 24 to 33. *Whole* is `benchmarks/beliefs/replay.py` on seed 9651. *Slices* replays what a feeder
sent for a hard storm tiled ten times. Neither has sockets, and the gate's answers are the recorded ones. Each race is given.

| change | of | ordinary | storm | cost |
|---|---|---|---|---|
| A need's evidence is read again only if it could matter (`prospects.py`) | whole | 0.93, 0.97 | 0.88, 0.92 | A reading is kept for 5 s |
| Trouble is looked up where a survey needs it, and not worked out for the fleet | whole | 0.92, 0.95 | 0.98, 1.00 | None |
| An acquittal stands until a witness rises | whole | 0.95, 0.97 | about 1.0 | See below |
| Those three, no survey during an unsuspecting call, and witnesses named before the survey | 6 slices | 0.94 | 0.84 | A new cause is noticed only when the call ends |
| All of a host's drawn neighbours are fetched at once | 8 slices | 0.96, 0.96 | 0.93, 0.95 | Larger fetches, and a third fewer ordinarily |
| Seats are kept with the prospect, and a place is weighed once | 8 slices | 1.02, 1.03 | 0.97, 0.97 | None |

Not timed by themselves: moves followed in columns (6% of an ordinary slice became 3%, by a profile), fetches spaced by the zone's size, fewer reports, and fingerprints sent
only to the peers that read them.

Passes were timed live, in one ordinary cluster whose machines each had another gap. A pass wakes with cold caches, which no replay shows.

| least gap between a whole worker's passes | none | 35 ms | 60 ms | 110 ms |
|---|---|---|---|---|
| ms of CPU a second | 181, 177 | 159 | 138 | 116 |

It is now 80 ms, which starts a call 40 ms later on average. A worker with a third of today's fleet took 93 ms/s at 40 passes a second, so the feeder's gap went from 25 ms to 50.

## Together

| | before | after |
|---|---|---|
| Whole, replayed: ordinary; storm, ms/s | 125; 746 | 77; 480 (0.62, 0.63 and 0.67 in the storm) |
| Ten slices, replayed once | 1,379; 8,865 | 905; 6,057, with a third more votes cast |
| Whole, live and ordinary, in one run each of seed 9666 | 173 ms/s, 321 MB | 105 ms/s, 262 MB |
| A zone on 15 machines: memory after a storm | 12 of 540 MB | 10 of 420 MB |

`benchmarks/causes.py --storm`, as wrong rollbacks, guilty missed, and calls an action. Each row was run at the commit of its hour:

| | before | after |
|---|---|---|
| `--size middling --seeds 9651-9662` | 0 of 385, 8 of 273, 9.5 | 0, 8, 9.4 |
| `--size middling --seeds 9663-9680` | 0 of 436, 9 of 504, 9.5 | 0, 8, 9.4 |
| `--size middling --seeds 9651-9656 --workers 3` | 0, 3 of 123, 10.0 | 0, 3, 10.0 |
| `--size small --seeds 9663-9686 --workers 3` | 0 of 398, 7 of 160, 15.7 | 0, 7, 15.8 |

Of their 168 outages, five were named by over three pages, where two had been.

## Lag made work

A worker that lags sees no votes, so all ten replicas called, and the lagging gate got ten votes to count. Reserves now wait while their worker is over 2 s behind, for 5 s at most.
A test shows three calls in place of ten. Its effect on an overloaded cluster was not measured apart.

## Where a decision's time goes

With an instant log, two ordinary runs of Northgale had a p99 of 2.1 s over 2,693 actions: 1.8 for drains, 2.2 for throttles and 2.5 for rollbacks. Nearly all of the slowest
were sudden symptoms on which every replica had begun at once, and the second answer was slow. In a live storm with slices, a rollback followed its last vote within 0.08 s at p99.

So 2.1 s is the floor of these rules, and whatever the log and the gate take comes on top. Two calls at once from each replica would lower it, but a replica may have only one in flight.
A second group for rollbacks would too, and was not built: each service's events would go to two workers of a zone, unless groups were placed in pairs.

## Wrong guesses

- **Acquittals first gained nothing in a storm.** I gave one only if under 3% of the fleet's sample was elevated, which a storm often exceeds. That condition is gone, and one is upheld below 5%.
- **Naming the witnesses first left most second surveys.** A failure has only just begun, so its nearest three neighbours have seldom reported, and the survey went on to ask all ten.
- **I made workers 300 MB larger at ten times.** A view of the fleet had always been in a cycle with its looks. Once it held a flag for each service in place of a bit, that mattered.
  My replay for memory had no peers, and so finished no survey.
- **A kept prospect outlived its seat,** so a worker could propose for a group that had moved. The gate ignores such a vote.
- **A whole worker could skip latency, as slices do.** Looking for why it could not found [bug 965](bug-965-a-slice-votes-for-another-version.md).

## What is left

In a live storm at ten times: the fold and summaries in C 21%, the event loop and TLS about 25%, looks at needs 12%, surveys 7%. The fold's rows are the largest part of the memory that
divides. Imports (56 MB), the graph (45) and every host's name (30) do not.
