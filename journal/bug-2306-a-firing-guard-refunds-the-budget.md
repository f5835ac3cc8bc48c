# Bug 2306: a guard written with `is: firing` refunds the budget

**Found by** a model-run tester, after the fix of bug 2041.

**How it shows.** A reboot needs `faulty` and `node_up` to fire. Once the first node is down, a second is rebooted under a budget of one, although the first is still faulty. With `node_down` and `is: clear`, the budget holds.

**Cause.** `evidence/symptom.py` takes every `firing` premise for part of the symptom, which has gone once any of them is false. Nothing in a policy tells such a guard from a second symptom.

**Fix.** None yet. If all had to clear, a remedy that ends one of two symptoms would keep its place for ever.

**Test.** An expected failure, in `tests/known_bugs/test_firing_guards.py`.
