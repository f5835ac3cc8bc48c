# Bug 2381: another's failed scrape holds an undo

Open, and a regression since 0.8.0. Found by a model-run tester.

A truly resolved alert allows no undo and ends no look-alike while another host with the same `job` and `instance`, or one server of an HA pair, sends `up` = 0.

**Promise.** docs/evidence.md: an alert holds only if "its own exporter's `up` was 0".

**Cause.** As bug 2380, `evidence/frames/targets.py:23` leaves out the host and the scraper. `Scrapes.with_up` (`native/succession.py`) then counts each failure as this exporter's outage, although it answers all the while.

**Runs.** Failed 2 of 2 with `localhost:9100`, and 1 of 1 with an HA pair (`VARIANT=pair`): nothing in 45 s, with `resolved_for_s: 5`. It pages. With no failing scrape, and on 0.8.0, both actions came within 6 s (one run each, not of the pair).

**Test.** `tests/known_bugs/test_shared_and_departed_targets.py`.
