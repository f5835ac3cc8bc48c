# Bug 2005: protobuf logs that were sent to `/v1/metrics` vanished

**Found by** a model-run tester, on real processes of 0.8.0. The answer was 200, and nothing was stored.

**Cause.** OTLP wraps logs, traces and metrics alike, and protobuf skips a field of the wrong type. So a log record passed for a metric with no points. The tests then showed that `/v1/logs` took metrics and spans too.

**Fix.** A record with a number where a metric has a string, or a string where a log record has its time, is left out and counted. A request with nothing else gets 400, as does one with none of OTLP's fields.

**Test.** `tests/ingest/test_wrong_routes.py`.

**Cost.** Not timed. It adds a comparison for each field of a metric, and a look at the skipped fields of a log record with no time.
