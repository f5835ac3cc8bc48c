# The figures of 0.8.0

[Performance](../docs/performance.md) has the results. This entry has the runs that it leaves out, all at `a2d5af3a` or shortly before.

**The alternating comparison with 0.7.0 was not repeated,** for lack of time. The manual quotes the one at `ceb2d41`, and the first version's recorded figures.

## Runs made for another purpose

They shared 32 cores, kept every promise and missed nothing. They show what crowding does more than what the code can do.

| scenario | seed | for | load average | p50; p99, s | cores | acknowledgements' p99: events; changes, ms |
|---|---|---|---|---|---|---|
| `ordinary`, 30 s | 7351 | The roofline | 108 | 0.85; 2.28 | 2.51 | 114; 355 |
| `hard-storm`, 30 s | 7351 | The roofline | 87 | 1.19; 2.81 | 4.74 | 90; 515 |
| `hard-storm`, 36 s | 7341 | Timing `why` | 116 | 2.87; 6.96 | 4.24 | 869; 3,728 |

The last had no control, so the questions' own share of the delay is unknown.

## Failed and void runs

| run | what happened |
|---|---|
| An upgrade with the leader killed, seed 7312, quiet host | `NEED_DECIDED` broke 5 times and `NEED_MET` 4. All 604 required actions were taken, 2.2% of them late |
| The same with a member killed, seed 7313 | They broke 4 times each. All 641 were taken, 3.1% late |
| Fifty runbooks, `ordinary`, seed 7301, quiet host | Cut off at 330 s, after 807 CPU-s, where a run usually takes about 120 s. Its output was lost, so the cluster, the harness and the checker are all suspects |
| A starved worker, seed 7321 | The shared disk filled |
| The roofline, confined to two cores by mistake | Three ordinary runs kept their promises, at p99s of 4.6 to 7.1 s. The hard storm got 1.7 of the 4.3 cores that it needs, missed 1,714 of 2,076 actions, and broke only `NEED_MET` |
