# Bug 458: after an upgrade, an unchanged sender is a new series

**Found by** a model-run tester, on real processes.

**How it showed.** An OTLP point names its `node` beside its resource's `host.name`. Its `burn_in` from under 0.6.0 did not end when the same sender said 0, so the faulty host was not drained, and `outlived` paged. A drained host was undrained after 114 s and not 2. A tenant whose series has `tenant` beside `exported_namespace` stayed throttled, with a page.

**Cause.** A variant hashes the labels that `Reading.take` leaves, and since the nearest label wins it leaves other ones than 0.6.0 did. `await_labels` bridges only scopes.

**Fix.** Not yet fixed.

**Test.** `test_458_a_sender_whose_point_names_its_node_ends_the_fact_that_it_stated_under_0_6_0`, in `tests/known_bugs/test_upgrades_and_machines.py`, is expected to fail.
