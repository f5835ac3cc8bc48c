# Bug 2240: a healthy series ended a returned host's veto

**Found by** the model-run fixer of bug 2033, in one process.

**How it showed.** A host left the inventory under a veto, and came back. Another mount had a healthy run before the full one reported, and the veto ended.

**Cause.** The evidence forgets a host that leaves, and with it which series had fired.

**Fix.** A shard keeps those series' identities beside the need (`gate/shard/debtors.py`). No veto from before the absence ends until each of them, or its successor by
[the table](one-table-for-succession.md), has had a healthy run. Later vetoes do not wait for them, since a host often leaves to have that very disk replaced.

**Test.** `tests/gate/orders/test_returned_hosts.py`.

**Cost.** If the series never returns, the veto stands until it is released, or for 30 days, and the need is read every ten seconds meanwhile. Not timed.

## Instances

The same held for a failing instance that left and returned. Worse, a healthy neighbour could end the veto while it was away.

**Fix.** Before a patch, a shard notes the firing series of each instance that leaves, under its service, its version, and its id or else its host.
Once that instance is back, earlier vetoes wait for those series, and a veto that ended during the absence stands again. One that stays away, or returns with another version, counts as replaced.

| option | why, or why not |
|---|---|
| Keep the veto while the instance is away | Not built. A replaced pod never returns, so every rollout would leave its vetoes for 30 days |
| Keep the absent series on the need's watch | Built first. A neighbour still ended the veto for good, and needs were read every ten seconds for pods that would never return |
| **Keep them apart until they return, and then restore the veto** | Chosen. Until the return, the log is that of a replacement |

The first attempt failed seed 305 of `tests/check/test_random_policies.py`. It had shifted that seed's random history, which then met [another bug of the gate](bug-2440-a-flap-passes-for-a-rollbacks-echo.md). The checker was right.

**Tests.** `tests/gate/orders/test_returned_instances.py`. The checker has the rule too: see [bug 1150](bug-1150-two-histories-with-rivals.md).

**Cost.** A need keeps up to 256 series from earlier departures, for 30 days after the last. If several items were failing when an instance left, its return restores the vetoes of them all.
A patch that removes or restores one failing pod took a shard 0.11 ms of CPU before and 0.16 ms after with 10 pods, and 2.7 and 4.4 ms with 1,000, a tenth of them failing. That is one run each in one process, at a load average of about 100.
