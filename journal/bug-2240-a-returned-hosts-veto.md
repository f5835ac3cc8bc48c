# Bug 2240: a healthy series ended a returned host's veto

**Found by** the model-run fixer of bug 2033, in one process.

**How it showed.** A host left the inventory under a veto, and came back. Another mount had a healthy run before the full one reported, and the veto ended.

**Cause.** The evidence forgets a host that leaves, and with it which series had fired.

**Fix.** A shard keeps those series' identities beside the need (`gate/shard/debtors.py`). No veto from before the absence ends until each of them, or its successor by
[the table](one-table-for-succession.md), has had a healthy run. Later vetoes do not wait for them, since a host often leaves to have that very disk replaced.

**Test.** `tests/gate/orders/test_returned_hosts.py`.

**Cost.** If the series never returns, the veto stands until it is released, or for 30 days, and the need is read every ten seconds meanwhile. Not timed.
It covers a target's own series, and not its instances'.

**An attempt for instances, not merged.** Before a patch, a shard noted the firing series of each instance that left, under its service, its version, and its id or else its host.
Once that instance was back, earlier vetoes waited for those series. One that stayed away, or returned with another version, counted as replaced.
Both expected failures then passed, and a healthy replacement still ended the veto. The wider tests had not all finished when time ran out.
One gap remained: a healthy neighbour ends the veto while the instance is away. Until it returns, that log is the same as a rollout's that starts the new instance first.

The attempt is `experiments/vetoes-across-absences.patch`. With it, seed 305 of `tests/check/test_random_policies.py` fails, for a reason that was not traced.
