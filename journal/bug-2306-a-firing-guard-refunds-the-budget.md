# Bug 2306: a guard written with `is: firing` refunds the budget

**Found by** a model-run tester, after the fix of bug 2041.

**How it showed.** A reboot needs `faulty` and `node_up` to fire. Once the first node was down, a second was rebooted under a budget of one, although the first was still faulty.

**Cause.** A symptom had gone once any of its `firing` premises was false. Nothing in a policy tells such a guard from a second symptom.

**Fix.** A symptom comes when all its premises fire, and goes when all are clear. Until then the action keeps its place, a veto stands, and `no better` pages. Rollbacks keep the old rule, since their own deploy ends their symptom and their vetoes. The checker has its own copy of the rule, and allows either one where the symptom may never have come.

Three other rules were thought through, and not built:

| Rule | Why not |
|---|---|
| The premise that began last is the symptom | A guard such as "the host is idle" begins last, and a reboot ends it. |
| A premise that fires on most of the fleet is a guard | In a bad kernel's rollout so does the symptom, and a shard sees only its part of the fleet. |
| All must be clear, whether or not the symptom ever came | Every healthy target whose guard fires would keep a watch, and be looked at each minute. |

**Test.** The last three of `tests/gate/actions/test_guards.py`, one of them seeded.

**Cost.** With a guard that goes on firing after a true recovery, the place comes back only on `resolve`, and the page says that the action did not help. The changelog says to rewrite it with `is: clear`. Kinds with one `firing` premise do the same work as before, so nothing was timed.
