# Bug 111: one wrong OTLP record cost the whole request

**Found by** the model-run tester of clients and telemetry.

**How it showed.** A log body nested 40 deep in protobuf, or with two types in JSON, got 400, and the deploy notice beside it
was lost.

**Cause.** The request was parsed whole, and the check of a value's type ran outside the sifting of records.

**The fix.** If the whole does not parse, each resource and record is parsed alone. JSON that is too deep for the parser has
its deep values cut out first, which makes just those records wrong. The same holds for metrics' points and for alerts. A
request with no readable record at all still gets 400.

**Tests.** `tests/ingest/test_odd_records.py`. The case passes.

**Cost.** Medians of two runs each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services, at a load of 14 to 17: 10
log records 12 ms on both, and 20,000 take 270 to 324 ms against 280 to 353. The slow path was not timed.
