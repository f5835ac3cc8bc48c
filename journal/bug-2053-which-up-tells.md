# Bug 2053: a scraper's label blamed the wrong host or tenant

**Found by** a model-run tester, on real processes of 0.8.0. With no `up`, Prometheus's own host was drained. With two scrapers of one address, or after a reload, the scraper's tenant was throttled.

**Cause.** A gateway kept one `up` for each `job` and `instance`. Another cluster's overwrote it, and so did the old `up`'s stale marker, while the true one was cached and never read again. With no `up`, a `host` beside another host's bare name was believed.

**Fix.** `ingest/scrape_targets.py` keeps each `up` by all its labels, with when it was heard and whether it has ended. It tells only of series that have its labels, and if two disagree the series is disputed.
A request's series are judged after its `up`, which comes last. A label that is new on a known target is disputed until an `up` follows it, because a reload's `up` may go to another machine.
An `instance` that is another host disputes a label that the scraper added, or, if it has no port, may have added.

| Option | Verdict |
|---|---|
| Ignore stale markers | A restart sends none, and two clusters still collide |
| Match each sample to an `up` by its timestamp | Exact, but behind a load balancer most scrapes' `up` go elsewhere |
| Require every label of `up` | `honor_labels` replaces `pod` and `namespace`, so those may differ |
| Let the `up` with more labels always win | Wrong once a scraper stops adding one. It wins only until the other has succeeded it |

None of the others was built. Two cases remain that labels cannot tell. With no `up`, `instance="h7:9400", host="h0"` is also how a central exporter on h7 reports on h0 ([2237](bug-2237-a-scrapers-host-with-no-up.md)).
And if two scrapers differ only in the label that one adds, a series of the other with that very label and value is the same series.

**Test.** `tests/ingest/test_scrapers.py` reloads and restarts three scrapers from seeds. `tests/ingest/test_disputes.py` has the cases with no `up`.

**Cost.** Each sample of `up` is now heard. Decoding and packing one took 11.5, 12.2 and 6.5 µs, against 3.5, 5.5 and 6.1 for 0.8.0, in turns at a load of 51 to 58. That was not timed through HTTP.
A machine's gateways tell each other of every scrape, and not one in 30 s. A central exporter whose `instance` is a bare host's name now needs its `up`.
