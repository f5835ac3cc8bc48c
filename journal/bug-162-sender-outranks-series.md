# Bug 162: a sender's labels outranked what a series said of itself

**Found by** the model-run tester of clients and connectors.

**How it showed.** An exporter reported on other pods, hosts and tenants. Its own service was rolled back, its host
drained and its tenant throttled, and the right actions were missed. That was so by OTLP and by remote write.

**Cause.** `exported_` labels were preferred only within one role, with a few exceptions for `node`. OTLP marked a point's
label as exported only for a host's signal. So the sender's `host` beat the series' `pod`, and its `tenant` the series' `namespace`.

**Fix.** Each label has a nearness: the resource's, the point's, and one more for each `exported_`. Before the usual
reading, labels lose their role where a nearer one names another subject. OTLP no longer renames anything, and both routes use the same code.

Two things cannot be told, and stay as they were. Prometheus exports only labels that clash, so an `exported_instance` with no port that
names nothing does not displace `host` or `pod`. And a series that names only a service keeps its sender's `host`, as a host's agent needs.

**Tests.** `tests/ingest/test_nearest_label.py` gives 14 kinds of series 100 random senders each, on three routes. 25 of
those 42 failed before. Both cases pass.

**Cost.** A series whose own label names something unknown is now unmatched, and pages, where it used to count for its sender.
`benchmarks/telemetry.py --decode-only`, twice each at a load of about 100: a series' first sample takes 17-22 µs by remote write
(0.6.0: 19-21) and 19-22 µs by OTLP protobuf (16-18). Later samples take 2.1-2.9 µs in both. No format changed.
