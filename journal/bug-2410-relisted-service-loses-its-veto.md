# Bug 2410: a service that leaves and returns loses its rollback's veto (open)

**Found by** a model-run tester, on real processes.

**How it shows.** A person cancels a rollback. The service is missing from the inventory for 2 s, and the veto ends. If its version is scraped or its notice is sent again, and the inventory still names the old version, the cancelled rollback runs. One that is already done is issued again in the same way.

**Cause.** `Vetoes.hear` in `gate/arbiter/vetoes.py` takes any other position of the current release for a new deploy. A returning service starts a new history, and the veto does not keep its version.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger. `test_2410_*` in `tests/known_bugs/test_limits_that_lapse.py`.
