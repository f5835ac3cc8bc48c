# Bug 857: a team's incident stays open while another team's target keeps the page standing

**Found by** a model-run tester, on a cluster with a PagerDuty receiver for `team=db`. `no better restart` stood for a db host and a web host.
The db host recovered, and db's resolve came only 41 s later, with the web host's. A second db host that failed meanwhile sent db nothing, since db already had the page.

**Cause.** A page's receivers were worked out when a source joined it, and not when one left.

**Fix.** When a source leaves, each receiver that matches none of the rest is withdrawn, and is owed its resolve. Its next target then raises the page at once.
Looking only at the receivers that the leaver matched would be cheaper, but a host that has left the inventory has no labels.

**Test.** `test_a_teams_incident_ends_with_its_own_last_target` in `tests/gate/test_receivers.py`.

**Cost.** One match for each of the page's receivers when a source leaves, since the source that last matched is tried first. It was not measured.
A team's only target that flaps raises the page each time, for all its receivers, as a page's only target does.
