# 374. The gate and the checker disagreed on 9 of 240 random policies

Found by [the model-run review of the checks](tests/review-of-changed-checks.md#failing-seeds). Each seed of `tests/check/rehearsed.py` was traced against the
manual, with seeds 37 and 9062, which also failed by then. Seed 122 no longer did. An `i` marks a seed with instances.

| seeds | wrong side | cause |
|---|---|---|
| 9029i, 9141i, 9154i | Checker | It freed a host's place in a budget once the host had no instances, or only new ones. A symptom does not go that way |
| 9071 | Checker | It ended a veto when a deploy reset the condition. Only samples end one |
| 9052 | Checker | It ended an excuse as soon as any rollback's symptom went. That takes a well minute, of the excused kind |
| 9040, 37i | Checker | A notice that was dated before a rollback superseded it only if it arrived before the result. Arrival makes no difference |
| 9143i | Checker | A pod that may have run the old version counted towards the half, and could not count towards the run after the deploy |
| 9018 | Checker | A service that had left and returned still counted as having reported before |
| 9101i | Gate | Bug 390: new pods that succeed a rolled-back version's failing pods never counted against the restored one |
| 9062i | Gate | Bug 402: a version that had been failing was gone back to, after the inventory had shown it for 1.5 s with no sample |

After the gate's fixes seed 9141i failed in another way, which was the checker's. The gate takes a version for failing on one of its two instances if the policy's share
is under a half, whatever else the service has. The manual leaves that open, so the checker now does too.

Seed 12 with labelled series showed a third fault of the gate's, bug 415: a healthy series spoke for a sibling whose past had been forgotten.

## The rollbacks that were no longer required

0.6.0's checker requires 158 rollbacks in seeds 9000i to 9159i, on the gate of commit 8d92fd6.

| | taken by the gate | not taken |
|---|---|---|
| 0.6.0's checker requires | 131 | 27 |
| Of those, 8d92fd6's (with the fixes above) | 95 | 4 |
| Of those, this one | 113 | 3 |

The checker doubted a version for good if any instance had ever left it with a sample outstanding, or had joined it after it was replaced. Now only
the instances that were listed at its end speak, and others only in the places of those that had not. One that has left is awaited for two minutes, like any other.

- **The 27 not taken.** The gate owes the checker a decision for those still required, and gave one. For each of the other 24 the checker's own reading
  has a doubt that the manual lists: too few bad samples, samples still awaited, or samples from while the instance was not listed. They were
  sorted by that reason, and not read one by one.
- **The 18 taken and not required** are mostly of that last sort. The checker does not follow such samples, so it allows either answer.

**Failed attempt.** Doubting every departed instance of a service that had any such sample required only 79.

**Tests.** `tests/check/test_random_policies.py`. No cost to the product.
