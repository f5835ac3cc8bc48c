# The roofline: where the CPU goes, and what small changes buy

## In 0.8.0

`python benchmarks/roofline.py --seed 7351`, once, at `a2d5af3a`. The load average was 75 to 108 on 32 cores, and the gauge 40 to 117 ms.

| stage | unit | floor | Galewatch | ratio |
|---|---|---|---|---|
| All, with no noise or churn | CPU-s a million events | 3.15 | 29.46 | 9 |
| All, with both | CPU-s a million events | 2.84 | 41.84 | 15 |
| An event | us | 0.65 | 3.70 | 6 |
| A request, less its events | ms | 0.38 | 1.76 | 5 |
| Rounds: the logs | cores | 0.07 | 0.42 | 6 |
| Passes of gates and workers | cores |  | 0.67 |  |
| A patch, and the noise with it | ms | 0.38 | 7.44 | 19 |
| An action, in one gate | us | 1.12 | 1,465.51 | 1,303 |
| A machine's memory | MB | 123.93 | 873.78 | 7 |
| Time to decision, instant reasoner, p50 | ms | 2.16 | 133.40 | 62 |
| Time to decision, instant reasoner, p99 | ms | 2.16 | 271.91 | 126 |
| Acknowledgement, p99 | ms | 2.28 | 113.76 | 50 |

The whole costs half of what it did below, but the floor came out lower too, so the ratio moved only from 17 to 15. The rows from an event to an action are differences between runs, and carry the host's swings.

The rest of this entry is from before rounds and shards.

## The floor

`benchmarks/skeleton.py` is the data path alone, in Python: five processes take HTTP, parse, replicate in 40 ms rounds, sync on
three disks, answer, and fold five times. It has no election, token, rule, belief or vote, and it uses the product's parser.
`benchmarks/roofline.py` runs it beside each of five runs of `galewatch bench`, and takes a stage's cost as the difference
between two of them.

At the Today row, five machines on one 32-core host, without TLS, seed 1, 30 s a run, once. Other work held the load average at 25
to 60, and the gauge moved between 36 and 96 ms from run to run.

| stage | unit | floor | Galewatch | ratio |
|---|---|---|---|---|
| All, with no noise or churn | CPU-s a million events | 5.12 | 64.16 | 13 |
| All, with both | CPU-s a million events | 5.20 | 85.93 | 17 |
| An event | us | 1.74 | 1.89 | 1 |
| A request, less its events | ms | 0.34 | 3.61 | 11 |
| Rounds: the logs | cores | 0.13 | 1.19 | 9 |
| Passes of gates and workers | cores |  | 1.69 |  |
| A patch, and the noise with it | ms | 0.35 | 13.07 | 38 |
| An action, in one gate | us | 1.30 | 2,064.15 | 1,583 |
| A machine's memory | MB | 126.25 | 1,105.36 | 9 |
| Time to decision, instant reasoner, p50 | ms | 1.29 | 81.24 | 63 |
| Time to decision, instant reasoner, p99 | ms | 1.29 | 508.28 | 395 |
| Acknowledgement, p99 | ms | 1.98 | 52.96 | 27 |

Trust the rows that come from one run: the first two, memory, and the times. The differences between runs carry the host's
twofold swings. The floor of an event is the worst hurt: the two runs behind it saw gauges of 95 and 41 ms, and a ratio of 1 is not
to be believed. The floor of an action is a toy that checks no premise, and the cost beside it includes the storm's votes, claims and
seals. The floor of a time is one commit, where a decision takes three today.

What it does show: **the cost is in the fixed parts, and not in the events.** Four times the events took the cluster from 3.85 to
4.18 cores. With no events at all it would still spend about 1.7 cores on gates' and workers' passes, 1.2 on the logs' rounds and
0.7 on 200 requests a second. Churn and noise add 1.3.

## The gate's profile

The gate is what gives out first: at twice the Today row its thread is at 97% on every machine. Shares of sampled time in a Today storm:

| | % |
|---|---|
| Patches: the world 6, evidence and partitions 5, the rest 4 | 15 |
| Events: the C fold 4, putting right what a patch overtook 4, the rest 4 | 12 |
| The arbiter | 12 |
| Partitions' steps | 8 |
| Seals: the capture, one pause of about 300 ms | 3 |
| Seals: compressing and syncing, on another thread | 15 |

In a replay of that log under `cProfile`, no function has 5% of the time to itself. I found nothing there that is both cheap and
large enough to measure on this host, and changed nothing.

## Each change by itself

`experiments/current_names/measure.py --moves`, beside its base at the same time: 400 hosts, 200 requests and 100 patches a second, 15 s.

| change | cores, base and changed, in each pair | acknowledgement p50, ms | |
|---|---|---|---|
| A gateway follows all the patches of one pull as one change | Gateways: 0.59 to 0.53, 0.77 to 0.69, 0.76 to 0.68 | The same | Kept |
| `round_gap_s` 10 ms and `lull_s` 20, from 4 and 8 | Logs: 0.87 to 0.69, 0.74 to 0.62 | 22.5 to 25.8, 35.5 to 37.4 | Not kept |
| 20 and 40 ms | Logs: 0.72 to 0.39 | 13.9 to 25.1 | Not kept |

The first was my own waste: a dozen NumPy calls for each patch, on arrays of one or two items. It is a tenth of the gateways, and
under 2% of the cluster. Longer rounds buy up to half of the logs' CPU, but with time on each of a decision's three commits. They
would be free if a record that somebody awaits started a round at once.

## What is left

Tuning will not close a factor of 13. In order of what they could give:

1. Passes and rounds, 2.9 cores: let one round drive the log, the fold and the workers, with nothing that polls.
2. Patches: ten processes apply each, and each is a step of the gate. Apply a round's patches together, and share one world within a machine.
3. Requests: 3.6 ms each against 0.34, in aiohttp, a frame and a call for each.
4. In a storm, a seal is 26 MB and 18% of the gate's process. Sealing less often trades that against the time to restart.

Not measured: TLS, separate machines, remote write and OTLP against other stores, memory over an hour, and the top rate.
