# Bug 2250: a rate's window blamed the hotfix

**Found by** the model-run fixer of bug 2071. A burst of errors came just before a hotfix, the rate fired just after, and the hotfix was rolled back. A `pattern` had the same fault.

**Cause.** A window was allowed for only if its condition had fired before the deploy.

**Fix.** Rates and patterns now look back as queries do, for blame and for verdicts. That alone would delay, by a whole window, the rollback of a deploy whose first reading is bad.
So `evidence/deploys/metered.py` reads the meter, and dates the errors at the latest moment since which they pass the threshold by themselves.
A counter's marks are up to a quarter of a window apart, so its last four totals are worked back from their rates. Nothing new is stored.

**Tests.** The last three of `tests/runbooks/test_rollbacks.py`. In the seeded one, a harmless version is never rolled back, and a bad one is within 8 s, whatever burst came before it.

**Cost.** A counter's first step after a deploy spans both versions, so it blames neither. A failing rate reads two more rows for each instance. That was not timed, nor run on real processes.
The checker has no rule for windows in rollbacks, and its workloads have no such rollback.
