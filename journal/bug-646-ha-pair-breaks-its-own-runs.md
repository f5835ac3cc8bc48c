# Bug 646: an HA pair's servers broke each other's runs for ever

**Found by** a model-run tester, when the test of bug 645 still failed after its fix. The line at fault is also in 0.7.0.

**Cause.** A server starts its run afresh if its twin has had two scrapes since its own last. A break is filed as an entry of its own, and that was counted as a scrape.
So one break made the twin break, and so on. If both missed scrapes in mid-run, a steady fault never fired, and a recovery never cleared.

**Fix.** Entries that share a date count as one scrape.

**Test.** `tests/evidence/test_debts.py::test_the_servers_of_an_ha_pair_do_not_keep_breaking_each_others_runs`.

**Cost.** One comparison, on a path that only a twin in mid-run takes.
