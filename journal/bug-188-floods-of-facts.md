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
The delay by one body has no test: it is the fold's CPU time on a busy host, which no simulated clock or count shows.
