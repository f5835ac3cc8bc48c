# Bug 649: a Collector that scraped its own host by its full name blamed nobody

**Found by** a model-run tester, in an upgrade from 0.7.0: a drained host stayed drained. It was a regression, from the fix of bug 512.

**Cause.** With `host.name=db1` and the target `db1.example.com:9100`, the inventory lacked the target, so the two were disputed.

**Fix.** An unlisted target is on the Collector's host if it is that host's name with or without a domain, or a container's name for its host.
A target such as `node-exporter:9100` is still disputed, since a central Collector sends the same for a host that is not listed yet. The manual gives the setting for it.

**Test.** Rows of `tests/ingest/test_disputes.py::test_a_collectors_own_host_is_not_blamed_for_what_it_scrapes`.

**Cost.** A Collector on `db1` that scrapes an unlisted `db1` of another domain is taken to scrape itself, as before bug 512.
