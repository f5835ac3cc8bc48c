# Bug 2401: the time before an alert passes for serving well (open)

**Found by** a model-run tester, on real processes. It is a regression, from [the fix of bug 231](bug-231-deploys-that-served.md).

**How it shows.** Errors come as alerts. s1's bad deploy breaks s11, and the two call each other. Both alerts start in one evaluation, 5 s after the deploy.
Nothing ever said that v2 was well. Yet it is excused, and `outage dependency s11` pages. 0.8.0 rolls it back at once.

**Cause.** With no samples, `Inquiry._own_failure` in `replica/causes/suspects.py` sets `_harmless_until` to a second before the alert. `_has_served` takes that for a sighting of health, so it holds under any rule with a `for`.

**Runs.** It failed twice in two. With alerts that start 1 s after the deploy, and on 0.8.0, it passed once each. `test_2401_*` in `tests/known_bugs/test_served_deploys_and_lost_warnings.py`.
