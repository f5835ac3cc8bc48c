# Bug 188: a flood of facts or deploy notices delayed every decision by 44 s

**Found by** the model-run tester of growth and overload, and an earlier model-run trial of stalls.

**How it showed.** No unrelated host was drained until the flood ended. After a first fix, a drain still took 16 to 19 s
at a load average of 60.

**Cause.** Each gateway had its own ration, by count, and guessed from the gates' lag when to pause. A large body was
folded by the gate and only then by the replicas. Each notice also brought a verdict that cost several times as much,
and those were bounded for each step, of which there are dozens a second.

**The fix.** [Rations](rations.md) has the options.

- The leader keeps one ration for the cluster, in seconds of work, with an account for facts and one for notices.
- A large request also pays for the time that the gates really took over it.
- An entry with 5,000 statements goes to the replicas before the gate folds it.
- Verdicts are spread over log time ([190](bug-190-a-bad-deploy-of-the-whole-fleet.md)).

The estimates are CPU time in one gate, at a load of 10. A replica takes about as long.

| statement | µs to fold | µs in the next 15 s, before the fix |
|---|---|---|
| A fact that is scraped again | 8 to 11 | 1 |
| A fact of a series with dozens of label sets | 39 to 58 | 2 to 4 |
| A deploy notice | 52 to 82 | 90 to 450 |

**Tests.** `tests/gateway/intake/test_statements.py` and `tests/gate/test_storms.py`. In the cases, at a load of 60 to 64, the
slowest drain took 6.2 s (notices) and 4.1 s (facts). That is one run each, with no control beside it.

**Cost,** until bugs [433](bug-433-scraped-versions-hold-back-samples.md) and 434 were fixed. The cluster took 2,000 notices a second, where each machine was allowed 3,000. Large bodies fare worse: in those
runs' 40 s it took one body of 20,000 notices, and two of 45,000 facts. A request that is not a modest sender's takes one
more round trip to the leader.

**What is left.** One body is still folded whole, since a batch is stored whole. Small requests of facts or repeats do not pay
for a slow host, so a flood of them would fill a gate that is three to five times slower than the estimates.
The first has an expected failure in `tests/known_bugs/test_overload.py`, which goes by the estimates above, and times nothing.

**It still shows on a busy host.** These are the slowest drains in the two cases, in seconds, on six cores. Over 15 fails. The older code is `66303155`, from before the fixes for [slow parts](slow-parts.md).

| code | load | facts | notices |
|---|---|---|---|
| `591cfd73` | 81 to 88 | **17.3**, 10.3, 14.6 | 12.7, **18.7**, **17.0** |
| Older | 56 to 67 | 13.8, 9.2, 7.8 | 12.1, 11.6, 10.9 |
| `591cfd73`, at the same time as the next row | 42 to 54 | | 7.1, 11.9, 9.4 |
| Older | 42 to 54 | | 8.4, 11.0, 9.5 |

Four more runs of the older code were void, since its native library had not built.

**Since then** a lasting overload is [refused by the gates' lag](refusing-by-lag.md). That entry says what is left.
