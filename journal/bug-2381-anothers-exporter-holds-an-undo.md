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

**Test.** `tests/evidence/test_shared_addresses.py`.

## Many agents whose `up` names no host

**How it showed.** A model-run tester had 30 agents scrape `localhost:9100`. An alert was taken as ended while the host's own exporter was down, and the host was undrained with no page.

**Cause.** To fix [2380](bug-2380-one-address-for-many-hosts-stalls-the-gates.md), a series that heard many at its address listened only for its owner's or its site's `up`. With neither, it heard none.

**Fix.** Until its own is heard, it goes on hearing failed scrapes, and any of them holds its alert until none has come for `unknown_after_s`. At most about one a second reaches each series, so a mass outage does not stall the gates.
And where an alert has none of the usual site labels, all its other labels name its site, as do an `up`'s. So `agent` or `hall` tells them apart if the alert has no further label but `severity` or a device.

Matching any subset of an alert's labels would be exact. It was not built: a row has 14 spare bits, and facts keep no labels.

**Runs.** On real processes, with a script's remote writes for 30 agents, `resolved_for_s: 5` and `unknown_after_s: 20`. One run each.

| `up` has | down | before | after |
|---|---|---|---|
| equal labels | its own | undrained in 5 s | held and paged, and undrained 25 s after the return |
| equal labels | none | not run | undrained in 5 s |
| `agent` | its own | undrained in 6 s | held, and undrained 5 s after the return |
| `agent` | another's | undrained in 5 s | undrained in 5 s |

**Cost.** Among many that cannot be told apart, one that stays down now holds all their alerts, and pages. That was already so among a few.

**Left,** in `tests/known_bugs/test_ups_that_name_no_host.py`:

- That hold. A pair with no replica label has it too, since it sends what a flapping exporter does. By reading, if `resolved_for_s` is over `unknown_after_s`, a twin's failures may still page during the wait.
- Among a few, or slow ones, another's good scrape passes for the exporter's return. If `resolved_for_s` is no longer than the scrape interval, the alert then ends between two failed scrapes.
