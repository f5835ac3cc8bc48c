# Scoring outages

## Who knows the truth

Innocence is not in the log: an innocent deploy and a guilty one send the same samples. Two ways to judge:

| option | verdict |
|---|---|
| The checker infers causes from the evidence | It would be a second reasoner, with its own mistakes, and would agree with the product where both are wrong |
| **The script that staged the outage says** | Chosen. The record gets each outage's span and the services that share it. The checker requires their rollback only once they have fired afresh |

A bad deploy is also optional if a dependency happens to fail at the same time, with no other dependant or with one that fails too. A wrong cause is a figure, and breaks no promise.

My first script exposed only the dependants of an outage's *first* victims. With dependants of dependants it called 17% of bad deploys missed (12 of 69), many of which
depended on a failing service. Now whatever depends on a struck service is exposed. That change made the judge more lenient, so it is noted here. A guilty deploy behind a dependency that
fails for its *own* reason, beside a failing hub, is still required, though the evidence can hardly tell.

## Held-back shapes

`--rare` and seeds over 1000 were kept from tuning, but not perfectly. The shapes' names were in the source. Seeds 1008 and 1011 were handed over to reproduce two faults, and the replicas were changed on them.
The figures below use other seeds.

## Figures

All are from `benchmarks/causes.py --rare`: the real gate and replicas in one process, on a simulated clock, with no churn or rollouts, and with the budget for rollbacks lifted.
The first two rows are from a few commits before 0.6.0. The rest are from before unrelated outages got a page each.

| run | innocents rolled back | guilty missed | precision | calls an action |
|---|---|---|---|---|
| 2,000 services, seeds 1325-1348 | 7 of 1,500 | 12 of 302 | 99.1% | 10.2 |
| With a storm, 1301-1324 | 28 of 1,503 | 4 of 312 | 97.4% | 9.9 |
| 2,000 services, 1119-1136 | 5 of 1,231 | 4 of 243 | 99.2% | 10.1 |
| With a storm, 1101-1118 | 15 of 1,132 | 2 of 276 | 98.2% | 9.8 |
| 10,000 services, 1141-1144 | 1 of 705 | 3 of 172 | 99.8% | 9.5 |
| 10,000 services, a storm and no outage, 1201-1208 | | 0 of 1,711 | 100% | 8.8 |

Together, 56 of 6,071 innocents were rolled back (0.9%), but 43 of 2,635 in storms (1.6%), against a goal of 1%. Of the guilty deploys in runs with outages, 25 of 1,305 were
missed (1.9%), against a goal of 0.2%. Six outages on 2,000 services within 30 s overlap far more than real ones would.

- Most innocents are lost in the first seconds of an outage that begins in a burst, on two votes to none.
- Most misses are deploys that outlast an outage: the replicas never say that the dependency is over, or blame it again. That was [mended afterwards](weighing-causes.md#seeing-that-an-outage-is-over).
- With no outage, 7 outage pages were sent in eight storms.

With parts turned off, on 400 services (`--size small --seeds 1151-1168`). These are 384 innocent and 92 guilty deploys, so only large differences mean anything:

| | innocents rolled back | guilty missed | rollbacks' median | calls an action |
|---|---|---|---|---|
| Default | 2 | 1 | 0.18 s | 15.5 |
| Five replicas only | 2 | 1 | 0.19 s | 12.0 |
| A fifth of errors shared | 2 | 1 | 0.18 s | 15.8 |
| Thrifty | 1 | 1 | 3.9 s | 3.7 |
| No summaries | 23 | 55 | 0.65 s | 16.8 |
| No neighbours | 384 | 0 | 0.17 s | 10.6 |

Grafting has no row: in one process every worker holds every group and none is wiped, so this cannot show what it gains.

One run on real processes at the Today row, with churn and 12 outages, on earlier code and a host with a load of 50 (gauge 90 ms): 0 of 21 innocents rolled back, 1 of 173 required rollbacks missed,
a p99 of 7.2 s (4.2 s from knowable), and 39 calls for each required action.
