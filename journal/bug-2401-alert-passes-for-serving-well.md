# Bug 2401: the time before an alert passes for serving well

**Found by** a model-run tester, on real processes. It is a regression, from [the fix of bug 231](bug-231-deploys-that-served.md).

**How it showed.** Errors come as alerts. s1's bad deploy breaks s11, and the two call each other. Both alerts start in one evaluation, 5 s after the deploy.
Nothing ever said that v2 was well. Yet it is excused, and `outage dependency s11` pages. 0.8.0 rolls it back at once.

**Cause.** With no samples, `Inquiry._own_failure` in `replica/causes/suspects.py` set `_harmless_until` to a second before the alert. `_has_served` took that for a sighting of health, so it held under any rule with a `for`.

**Runs.** It failed twice in two. With alerts that start 1 s after the deploy, and on 0.8.0, it passed once each.

**Fix.** A service that fails only by alerts has not served. So it is neither excused for that, nor held for 8 s as a possible first victim, unless failures rise across the fleet.

**Test.** `tests/replica/causes/test_deploys_that_never_served.py`. The tester's script and its control now pass. With a reasoner that takes 7.6 s, the rollback comes after 7.6 s.

**Cost.** The rollback came 0.1 s after the alerts, as on 0.8.0 (40 services, one run each, a load of about 16). A large fleet was not timed.

**What is left** is bug 231, for alerts. A notification does not give its rule's `for`, so two histories have one log. In one, v2 breaks the cycle as it arrives, under a `for` of 5 s.
In the other, it serves for 5 s until s11 breaks, under no `for`. Both are rolled back, as on 0.8.0, to a version that was well. To excuse both would leave every such bad deploy in place, with no sign that it ever worked.
The second is an expected failure in `tests/known_bugs/test_undated_arrivals.py`.
