# Bug 2400: a bad deploy that never served is excused in a cycle

**Found by** a model-run tester, on real processes. It is a regression, from [the fix of bug 231](bug-231-deploys-that-served.md).

**How it showed.** s1 and s11 call each other, and list their instances with versions. A pipeline announces s1's v2. It restarts the instances in place 8 s later, and patches their versions.
v2 fails from its first sample, and s11 with it. The deploy is excused, and `outage dependency s11` pages about the victim. A needed rollback is due within 15 s, and 0.8.0 takes it at the third sample.

**Cause.** `Inquiry._has_served` in `replica/causes/suspects.py` counted from the notice. The healthy samples after it were v1's, as the inventory said at the time.

**Runs.** It failed twice in two. With the notice sent as v2 arrives, and on 0.8.0, it passed once each.

**Fix.** It counts from `Sources.arrived_at`: when the inventory first listed one of the failing instances on the new version. With none listed, the service's `version` dates it, and failing that the notice.
The ledger already kept these times, so no format changes.

**Test.** `tests/replica/causes/test_deploys_that_never_served.py`. The tester's script and its control now pass, and so do bug 231's two scenes and their control.

**Cost.** The rollback came 4.0 s after the first bad sample, against 4.1 s on 0.8.0 (40 services, one run each, a load of about 16). A large fleet was not timed, and `benchmarks/causes.py` was not rerun.
If the inventory lags until the outage, a harmless deploy is not known to have served, and is rolled back as on 0.8.0.

**What is left.** If a service lists only hosts and its `version` does not follow, two histories have one log. In one, v2 arrives 10 s after its notice and breaks the cycle.
In the other, it arrives with its notice and serves until s11 breaks, which is bug 231's scene. Both page, and neither is rolled back: the only date in the log says that v2 served, and a person can still roll back.
The first is an expected failure in `tests/known_bugs/test_undated_arrivals.py`.

**Since 0.10.0,** [one rule for rollbacks](the-true-rollback-or-none.md) covers what was left.
