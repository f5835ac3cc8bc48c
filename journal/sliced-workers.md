# Workers with slices, several to a machine

At ten times Northgale, workers are half of a zone's cost. In 0.7.0 more of them did not help: each applied every patch and held the whole inventory, so one with an eighth
of the groups cost 0.59 of a whole one. A machine could run only one.

**The busiest of eight now costs 0.28 of today's whole worker in a hard storm.** [That one is 0.66 of 0.7.0's](cheaper-workers.md), which makes about 0.19. The last figure
is a product of two races, and 0.7.0 was not run on this log. **The feeder misses its goal** of 0.7 of a core at ten times, and a whole worker got no cheaper.

## The design, and its rivals

| question | chosen | rivals, and why not |
|---|---|---|
| Who routes standings and questions | The feeder, so a worker has one stream | The history has no `World` to find deciders in. Two streams must be kept in step, and cost two calls a pass |
| How a whole worker gets events | From the log, as the feeder does | Through the gate's feed they would cross two more processes, once the gate is in parts |
| The graph | One class of arrays for every worker. Surveys go by the fleet's slots | A second implementation over `Topology` would save a whole worker 1.3%, and leave the arrays untested by the tests of causes |
| Others' summaries | A pool of recent ones, behind a table of 4 bytes a slot | Rows for the whole fleet are 110 MB in each worker at ten times |
| Others' deploys and failures | A bulletin that rides on the answer to a fetch | Deploy times in the feed would need the feeder to derive timelines. A push costs something even when nobody surveys |
| Evidence, at a start and for whatever moves | The gate answers from wherever it stands. The worker puts that in place when its stream reaches the position | Evidence at the opening's own entry would pause the feeder for all. Seals would need a feeder that can cut the past |
| A change of groups | The session ends, as before, but beliefs outlast it | Keeping the session would let a report restamp a vote whose evidence the worker no longer gets |
| A model's bounds | The machine's first worker makes every call | Shares of the bound fail for `calls_at_once: 1`, strand budget, and load a local model once for each worker |
| Going back to the zone's own feeder | At an entry where both happen to end a pass | Splitting a pass would have to split its rewiring and its change of seats |

## Each change by itself

`benchmarks/beliefs/zone.py` on a recorded hard storm with 100 changes a second. In ms of CPU for each second of storm. The three variants shared one core, once, at a load average of 60.

| least gap between passes | feeder | busiest of 8 | all 8 | whole | votes of all 8 |
|---|---|---|---|---|---|
| None: 86 passes a second | 160 | 267 | 1,585 | 808 | 1,852 |
| **25 ms** | 131 | 230 | 1,436 | 773 | 1,841 |
| 50 ms | 113 | 208 | 1,270 | 715 | 1,810 |

The gate's answers are recorded, so a later vote may go uncast. 25 ms is an ordinary round, so it delays nothing outside a storm. What it adds to a decision's time was not measured on a cluster.
A whole worker is not paced.

| change | gain | cost |
|---|---|---|
| No rows of an instance's signal that no action rests on | At ten times, 176 MB/s to the workers became 117, and an eighth's memory 472 MB became 384 | A policy that begins to read one must fetch its past. **The feeder's CPU did not move** (858 and 872 on one core), though that was the reason for trying it |
| Standings routed by the cutter's table | 8% of the feeder became 4%, by a sampling profile | None |
| No second survey of a need while its witnesses are still to be asked for | None: three workers took 1,066 ms/s without it, and 1,072 with it | It was left out |

On the same storm tiled ten times, before passes were paced, at load averages of 16 to 30:

| | |
|---|---|
| The feeder | 860 to 1,070 ms/s, with 6 million events and 1,900 patches a second, and 257 ordinarily. Sockets come on top |
| Its shares | Applying patches 25%, resolving and routing rows 21%, gathering them 16%, decoding frames 8%, encoding portions 7% |
| Each of 12 workers | 830 to 1,030 ms/s, and 160 to 200 ordinarily |
| An eighth's opening | 15 MB, and 1.3 s of the worker's CPU. The feeder stops for 0.3 s for each of 12 |
| Resident after a start | 1,497 MB with every group, 552 with a quarter, 384 with an eighth. About 225 does not divide: imports, hosts and the graph |

So in a hard storm at ten times, the feeder is what gives out first. It repeats the dealer's decoding, patches and resolving, which are over half of it.

`benchmarks/causes.py --size middling --storm --seeds 2601-2618`:

| | wrong rollbacks | guilty missed | calls an action |
|---|---|---|---|
| Before, one worker a zone | 1 of 521 | 9 of 447 | 9.4 |
| After, one | 1 | 9 | 9.4 |
| After, four | 1, another one | 9 | 10.5 |

Four workers make more calls than one, probably since a finding is shared only within a worker. In 0.7.0, four made 10.7 on the first 14 of these seeds.

## What went wrong

- **Eight workers cost twice what one does.** A survey is made once to learn which witnesses it needs, and again when they have come. Each worker also has its own view of the fleet, and its own passes.
- **Leaving a slow feeder made an overload worse.** On a starved host every gate was behind, and workers dropped their beliefs for feeders that were no better. A worker now leaves only if its gate and another feeder are ahead.
- **A group that left and came back between two passes** looked as if it had never left, and its hosts lacked samples. The seeded test found it. A delivery now ends at each change of groups.
- **A host's signs of life may all be in other slices,** so an undo that rests on an alert would get no votes. Two workers nearly always shared an instance there, which hid this. A slice now takes the gate's open slot for them.
- **A whole worker is flat.** Live, in an ordinary run: patches 24%, looks at needs 21%, the fold and summaries 18%, reading the log 11%. Five took 0.95 of a core at a load average of 47, and 0.93 before on a quiet host.
