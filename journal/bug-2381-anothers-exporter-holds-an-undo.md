# Bug 2381: another's failed scrape holds an undo

A regression since 0.8.0, fixed for other hosts and for labelled HA pairs. Found by a model-run tester.

A truly resolved alert allows no undo and ends no look-alike while another host with the same `job` and `instance`, or one server of an HA pair, sends `up` = 0.

**Promise.** docs/evidence.md: an alert holds only if "its own exporter's `up` was 0".

**Cause.** As bug 2380, `evidence/frames/targets.py:23` leaves out the host and the scraper. `Scrapes.with_up` (`native/succession.py`) then counts each failure as this exporter's outage, although it answers all the while.

**Runs.** Failed 2 of 2 with `localhost:9100`, and 1 of 1 with an HA pair (`VARIANT=pair`): nothing in 45 s, with `resolved_for_s: 5`. It pages. With no failing scrape, and on 0.8.0, both actions came within 6 s (one run each, not of the pair).

**Fix.** An `up` that is heard beside the one that names the series' own host does not count. And a series follows one server's run of good scrapes: once that has lasted `resolved_for_s`
past an alert's end, its twin's failures explain nothing. [The design's entry](one-table-for-succession.md#shared-addresses) has the options and the cost. In both variants of the script, both actions then came in 6 s.

**Clusters.** An `up` that names no host is now known by its *site*: the usual external labels, such as `cluster` and `region`. A series prefers the `up` of its own site, as it does its host's.
A filter over all labels was not built: a series has 14 spare bits, so about one foreign `up` in four would fit.

**Left.** A few `up` series that are equal, or differ only in some other label, still hold each other's alerts, and page: `tests/known_bugs/test_ups_that_name_no_host.py`. So does a pair with no replica label,
which sends what a flapping exporter does. By reading, if `resolved_for_s` is over `unknown_after_s`, a twin's failures may still page during the wait.

**Test.** `tests/evidence/test_shared_addresses.py`.
