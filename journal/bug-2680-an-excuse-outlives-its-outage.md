# Bug 2680: a bad deploy stayed excused after a long outage had ended

**Found by** a model-run tester, on real processes. 0.8.0 has it too.

**How it showed.** A bad deploy was excused by a dependency's outage, which outlasted `reverts_deploy_within_s`. The dependency recovered, and nothing was rolled back. `why` and the page went on blaming the healthy dependency.

**Cause.** A witness that was just deployed convicts nobody. That went by the deploy's age, and ignored that an excuse stops its window. So the excused service came to accuse its own dependency.

**Fix.** A deploy's age as a witness leaves out the time for which it was excused (`Sources.deploy_age_s`). Bulletins use the same age, so other workers agree.

| option | why, or why not |
|---|---|
| Leave the excused out of a second look at the culprit | Not built. By reading, two bad deploys would then excuse each other again when they are judged afresh |
| Change only a worker's own services | It fails the test with two workers |

**Test.** `tests/replica/causes/test_long_outages.py`, which also has innocent deploys, and a dependency that looks well while its dependants fail.

**Cost.** With a window of 45 s and an outage of 60 s, the tester's script saw no rollback in 100 s before, and one after 7 s with the fix. Its control with a short outage took 6 s both times. That is one run each, at a load average of about 50.
A bulletin reads the history of each excused service whose plain window has passed.

**Since 0.10.0,** [one rule for rollbacks](the-true-rollback-or-none.md) covers what was left.
