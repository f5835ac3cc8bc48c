# Bug 379: an excuse outlives the dependency's outage (open)

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** A bad deploy was rightly excused while its dependency failed. The dependency recovered, and the deploy went on breaking one
service that used both. No rollback came in 35 s. It comes if that service recovers too. 0.6.0 has this only if the dependency was not deployed.

**Cause.** A second look at a culprit is about no service, so the excused deploy's own victims go on accusing the dependency. By the
code, the excuse then lasts its full hour.

**Not fixed.** `test_379_*` in `tests/known_bugs/test_witnesses.py` shows it.
