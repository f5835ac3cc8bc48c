# Bug 2096: a local stop silenced the outage's page

**Found by** a model-run tester, on real processes of 0.8.0.

**Cause.** A halt ended the executor, which also finds a machine's troubles and sends its pages.

**Fix.** While it is halted, the supervisor runs a `paging` process in the executor's place. A flag in the executor would have made the halt depend on a check before every effect. This process has no code that acts.

**Test.** `tests/system/test_paging_while_halted.py`.

**Cost.** A halt starts a new process, so the minute before `no_quorum` pages begins again. `halted` pages after 10 s.
