# Bug 1060: a rollback goes to a version that was firing, after one healthy sample

**Found** by a model-run `galewatch simulate system --first 32 --seeds 1`, as P3 ADMISSIBLE. A seed's history changes with the source, so the tests below keep the case.

**What happened.** A service's one host sent three bad samples on v93 within a millisecond, and a healthy one 0.9 s later. Then v106 came. The host was still firing, so v93 is
[failing](../docs/rollbacks.md#verdicts), and the checker rightly wanted v90. The gate went back to v93.

**Cause.** A trace knows of no deploy, so a verdict must show that the run which fired began after it. It had two ways: to count the bad samples since, and to guess a run's length from the latest gap.
Two of the three samples had been merged with v90's, and the gap was long, so both failed. The verdict took "not shown" for "not so", and the healthy sample made the version well.
0.7.0 has the same logic. The first suspects, unanimous verdicts and rationed readings, had no part in it.

**Fix.**
- If a series fired while its deploy was the newest known, it had been reset, so the run is that version's own. The version is failing.
- Otherwise, as after a late notice, an instance that still fires is well only if it cannot have had a whole run since the deploy. If it can, it is in doubt.

Doubt alone would have been safe, but would page where the log holds the answer.

**Tests:** the last two in `tests/check/test_stories.py`. Without the fix, one case of each goes back to the failing version.

**Cost.** After a late notice, such a version is paged although the log shows that it failed, as in bug 157. A verdict that is not unanimous reads the service's notices once more.

`system` seed 3004884, which was said to have failed once, passed both on the source that failed seed 32 and on that before this fix. Why it failed is not known.
