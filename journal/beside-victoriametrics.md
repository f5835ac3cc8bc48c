# Remote write beside VictoriaMetrics

The goal was less CPU than VictoriaMetrics, with 0.25 s at p99 from a sample to its webhook. **Both are missed:** it takes 10 to 25% more, and 0.26 s.

The load was 240,000 series at 60,000 samples a second, measured for 30 s. Five machines with an instant reasoner took turns with two copies of VictoriaMetrics 1.112, vmalert and three Alertmanagers, on the same 32 shared cores.

| incidents a second | seed | CPU-s a million: ours; theirs | p99, s: ours; theirs | load average |
|---|---|---|---|---|
| 1 | 72 | 20.2; 18.4 | 0.36; 4.0 | 71 to 88 |
| 1 | 73 | 20.0; 16.3 | 0.38; 4.6 | 56 to 71 |
| 1 | 74 | 20.1; 16.1 | 0.26; 4.5 | 70 to 82 |
| 5 | 75 | 25.4; 17.6 | 0.31; 4.4 | 105 to 123 |

The last two rows ran `e2ab56ee`, which folds deciding votes and [lone claims](marks-between-rounds.md) at once. VictoriaMetrics took 12.5 on an earlier day, on ten cores, so this host flatters us.
One more run of ours, on three crowded cores, fell 34 s behind and is void.

## What stops it

| part | CPU-s a million |
|---|---|
| Logs | 6.4 |
| Gates | 6.1 |
| Gateways | 3.5 |
| Workers | 3.1 |
| Executors and supervisors | 1.0 |

With gateways that cost nothing it would still take 16.6. That is this design's floor for intake, and not the hardware's: five Python logs sync every round before anything is acknowledged, and ten processes fold each sample.
The logs wake 1,800 times a second.

## Tried, and not kept

Nothing made the gateways cheaper. A request of 300 events costs one 1.6 ms, so ordinary traffic's 200 a second take 0.32 cores before any patch, where the budget is 0.4.

| idea | result |
|---|---|
| Handle requests together every 40 ms, with warm caches and in one frame | 6 to 8% off a request, in three races of `benchmarks/gateways.py`. It adds up to 40 ms to each acknowledgement |
| No barrier before a remote write: the leader would decline it if the aliases had changed | Not built. I estimate 8% of the cluster, but only for a fleet that stands still, as this benchmark's does |
