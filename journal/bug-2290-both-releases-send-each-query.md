# Bug 2290: in mid-upgrade both releases send each query, so each scrape counts twice

**Found by** a model-run tester.

**How it showed.** Three members were upgraded from 0.8.0, and an old one led, as it usually does then. A real Prometheus scraped as often as the query ran. Three of three hosts that were bad for two scrapes were drained, though a run needs three.
Failed 2 of 2. With all five upgraded, or none, no such host was drained.

**Cause.** The old leader's gateway needs no gate to go on asking and storing. Its answers end with no value, so `evidence/statements.py` does not take them for answers, and a new member asks too. One sample is dated by the query and the other by the scrape, so both count.

**Test.** An expected failure in `tests/known_bugs/test_shared_log_in_mid_upgrade.py`.
