# Bug 2400: a bad deploy that never served is excused in a cycle (open)

**Found by** a model-run tester, on real processes. It is a regression, from [the fix of bug 231](bug-231-deploys-that-served.md).

**How it shows.** s1 and s11 call each other, and list their instances with versions. A pipeline announces s1's v2. It restarts the instances in place 8 s later, and patches their versions.
v2 fails from its first sample, and s11 with it. The deploy is excused, and `outage dependency s11` pages about the victim. A needed rollback is due within 15 s, and 0.8.0 takes it at the third sample.

**Cause.** `Inquiry._has_served` in `replica/causes/suspects.py` counts from the notice. The healthy samples after it were v1's, as the inventory said at the time.

**Runs.** It failed twice in two. With the notice sent as v2 arrives, and on 0.8.0, it passed once each. `test_2400_*` in `tests/known_bugs/test_served_deploys_and_lost_warnings.py`.
