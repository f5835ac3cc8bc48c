# A second group for rollbacks

## The problem

Rollbacks are half of a hard storm's actions, and were three quarters of its slowest 1%. Drains and throttles have ten replicas, and rollbacks had five, since only one worker in each zone gets a service's events.
A decision waits for the second quickest call, so no work on queues could bring p99 under 2.14 s.

## Options

| option | verdict |
|---|---|
| Two calls at once from each replica, of which the first to end counts | It needs no change in the gate. But a replica may have only one call in flight for a target, so it would only make the benchmark easier |
| Any second group, as hosts have | Its worker would need the service's events, patches and verdicts too, which are two fifths of a worker's time |
| Groups in fixed pairs, placed together | The first trial, on whole workers. Pairs go by a group's number, so one group that leaves parts all the later ones. Pairs by a hash leave small fleets with none |
| **The next group by name on the owner's worker** | Chosen. It changes no placement and no slice. It may differ between zones, so the gate keeps one such seat for each zone |

## Two votes on one survey

The two replicas on a worker call the reasoner apart, but share one survey of other causes. In the first trial two machines that had not yet seen an outage could cast four yeses, and so meet the rule of "three against a named cause".
Two that had seen it could excuse a deploy. So:

- The second replica makes no call while its owner's survey implicates a cause. It also begins on that survey, and makes its own only when its call ends.
- Once any no names a cause, the gate leaves out the second groups' yeses. A contested rollback thus takes the same votes as before.

Counting zones in place of votes was the other way. It needed a change to each of four thresholds, and to the arbiter's test of freshness.

## What it gains

Hard storms on virtual time, with the real gate and replicas and a log that takes no time. Seeds 5901 and 5902, with 4,900 actions.

| | five replicas | ten |
|---|---|---|
| p99, s | 2.16 | **1.88** |
| … of rollbacks | 2.40 | 1.52 |
| … on fast series | 3.08 | 2.04 |
| Later than 3 s | 16 | 0 |
| Calls | 48,025 | 59,096 (+23%) |

`benchmarks/causes.py --size middling --storm --seeds 10701-10724`, once each:

| | five replicas | the first trial | as built |
|---|---|---|---|
| Innocent deploys rolled back, of 747 | 2 | 1 | 1 |
| Guilty ones missed, of 650 | 11 | 11 | 11 |
| Calls an action | 9.4 | 10.2 | 10.2 |

## The cost

- The calls, and the workers' time for them.
- To overturn a rollback's dismissal now takes eight of ten votes, as for a drain.
- A cluster keeps the policy that it has, so an older one must add `second_group: true` to its rollback. A worker with only one group has no second.

On real processes, one `hard-storm --duration 36` on 32 quiet cores then had a p99 of 2.29 s, with 12.4 calls an action, and 2 rollbacks among the slowest 22. Other changes had landed since the runs of 2.5 to 2.7 s.
