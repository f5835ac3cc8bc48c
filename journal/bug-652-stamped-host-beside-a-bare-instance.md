# Bug 652: a scraper's `host` label took the blame for a target whose `instance` had no port

**Found by** a model-run tester, on real processes. It is of the kind of bug 512.

**Cause.** Only port 9100 showed that an `instance` was the subject. Many setups relabel `instance` to the node's name, so a `host` among Prometheus's external labels had its healthy host drained.

**Fix.** If `instance` is a bare name of another listed host, and the target's `up` shows that the scraper adds `host` or `node` too, the series is disputed.

**Test.** `tests/ingest/test_disputes.py::test_a_host_that_the_scraper_adds_is_not_blamed_for_an_instance_that_names_another`.

**Cost.** Two look-ups when such a series is first read. With no `up` the label is still believed, since a central exporter whose `instance` is its node's name sends the same.
