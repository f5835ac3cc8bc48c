# Growing and shrinking under load

**The goal.** From 5 machines to 15 and back, with no decision later than 15 s and nothing restarted by hand. And a fleet that grows until machines divide by themselves, which had never run on real processes.

**The result.** Both hold at 40,000 services, with no change to the system. The most that five machines hold was not tried.

    python -m benchmarks.faults.grow_cluster --seed 11302
    python -m benchmarks.faults.grow_fleet --seed 11303

These are all the runs, on a shared host of 32 cores. Each kept every promise, missed no action and changed no leader.

| run | seed | cores | load, gauge | required | p99 | slowest | exit |
|---|---|---|---|---|---|---|---|
| Machines, 120 s | 11302 | 6 | 51, 46 ms | 1,122 | 2.6 s | 4.1 s | 1: the steps took until 137 s |
| Machines, 160 s | 11302 | 6 | 125, 59 ms | 1,624 | 2.3 s | 4.1 s | 0 |
| Machines, at a tenth of the size, divided and in a hard storm | 11315 | 6, shared | 134, 64 ms | 526 | 5.4 s | 8.6 s | 1: the load had ended before the removals |
| Fleet, from 40,000 services to 80,000 and back | 11303 | 32 | 59, 62 ms | 1,229 | 3.2 s | 4.3 s | 0 |

The fleet doubled in 13 s. The five gates then divided in turn, each away for 2 to 5 s, and all within 21 s. Each machine went from one process of replicas to three, and back to one when the fleet shrank.
The shards stayed, by design: idle ones cost less than a start.

**Not shown.** The added services send nothing, so this tests the change of layout and not the larger traffic. Ten machines on 32 cores would never divide their gates, since each needs four.
