# Bug 5424: a sum clears when Thanos leaves a store out in silence

**Open.** It is a part of bug 5016, and of 3029.

**Found by** a model-run reading of the manual, which admitted it.

**How it shows.** Two real Prometheuses stand for the querier before and after it loses a store. The second lacks the bad pod's series and its target's `up`. The tenant's sum reads healthy, and its throttle is undone while the pod is still bad. Thanos itself was not run.

**Cause.** A good value is passed over while a target that fed the bad ones has `up == 0`. A target with no `up` at all is taken for deleted.

**Why it is open.** A fix is possible, and was not built. The two stories differ in their past: a deleted target's `up` is still there at the time of the bad value, and a lost store's is not.
So the good value should count only if the store still answers for each awaited target at that time. But only the gate remembers which targets those are, and only as hashes, while the member that asks keeps nothing from one answer to the next.
It would have to be told the targets and the time. Keeping them in its memory instead would fail at each takeover.

**Test.** `test_5424_*` in `tests/known_bugs/test_unknown_outside.py` is expected to fail. `--endpoint-strict` should avoid it.
