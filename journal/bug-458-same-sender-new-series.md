# Bug 458: after an upgrade, an unchanged sender is a new series

**Found by** a model-run tester, on real processes.

**How it showed.** An OTLP point names its `node` beside its resource's `host.name`. Its `burn_in` from under 0.6.0 did not end when the same sender said 0, so the faulty host was not drained, and `outlived` paged. A drained host was undrained after 114 s and not 2. A tenant whose series has `tenant` beside `exported_namespace` stayed throttled, with a page.

**Cause.** A variant hashes the labels that `Reading.take` leaves, and since the nearest label wins it left other ones than 0.6.0 did. `await_labels` bridges only scopes.

**Fix.** Which labels are hashed no longer depends on nearness. `Subjects.read` also reads an OTLP series' labels as one flat list, as 0.6.0 did, and hashes what that leaves if it names the same subject.
A `tenant` label that repeats the tenant is left out, and a `host` beside an `exported_instance` that names a host is kept, both as in 0.6.0.

**Tests.** `tests/formats/state/test_series_identity.py`. The tester's script passes with the real 0.6.0. Random label sets were also read by both releases: of those with the same subject, 600 in 19,331 had
another variant before the fix, and 24 in 36,613 denser ones after it. Each of the 24 names one thing under three labels or more, or mixes `exported_` labels with a point's own, or has `host` beside
a pod's `host.name`. Those still start afresh at the upgrade, and page.

**Cost.** Reading a new OTLP series whose point names a subject took 17 µs of CPU in place of 11 over 100,000 series, and 23 in place of 12 over 1,000, at a load of 29. The meaning is then kept. Others are unchanged.

**A pod's `host.name` beside `host`.** Such a point named no subject at all, in 0.8.0 too: its `host.name` outranked the resource's `host`, and was then set aside as the pod's own name.
The outranked label now counts, which also gives 0.6.0's variant. Not timed.

**Still open.** The other label sets. Of 3,000 dense random ones, 2,352 name the same host as under 0.6.0, and 26 of those have another variant. All 26 have the variant that 0.8.0 stored,
so to hash them as 0.6.0 did would move this bug to the upgrade from 0.8.0. A fix needs two hashes for each row, and was not built. `test_458_*` in `tests/known_bugs/test_bounds_and_waits.py` is expected to fail.
