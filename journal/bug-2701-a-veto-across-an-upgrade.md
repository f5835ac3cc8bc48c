# Bug 2701: a vetoed host that was away during the upgrade was drained again

**Found by** a model-run tester, on real processes.

**How it showed.** On 0.8.0 a person undrained a host, which then left the inventory. It returned after the upgrade. A healthy disk reported before the bad one, the veto ended, and the host was drained.

**Cause.** [Bug 2240](bug-2240-a-returned-hosts-veto.md)'s fix keeps the series that fired. 0.8.0 kept none, and an upgrade drops them with the working state, so any healthy run counted.

**Fix.** Such a veto gets a debtor that stands for an unknown series (`gate/shard/debtors.py`). It is paid by a series that fires and recovers, or by the health of series with no labels, which have no siblings.
An item's veto ends only when that item fires and recovers.

| option | why, or why not |
|---|---|
| Any recovery pays, for items too | Built first. One mount's recovery ended another's veto |
| Wait `unknown_after_s` for other series | Not built. The one that fired may report later still, and a wrong drain is worse than a held one |

**Test.** `tests/gate/upgrade/test_vetoes_of_absent_hosts.py`. The tester's script failed before and passes after, in one run each.

**Cost.** If such a host returns repaired and its series have labels, the veto stands until it is released, until a later fault recovers, or until 30 days after it left.
With no items, a sibling that fires and recovers before the bad series reports still ends it. So does a healthy sibling if the host returned just before the upgrade, or if only an instance was away. Nothing that 0.8.0 kept tells these apart. Not timed.
