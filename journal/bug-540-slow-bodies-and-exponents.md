# Bug 540, in part: a slow body got 408, and OTLP's times with an exponent got 400

**Found by** a model-run tester, who read the routes beside the specifications.

**Cause and fix.** Remote write and OTLP forbid a retry after a 408, so those routes and Alertmanager's now answer 503. msgspec reads `1.8e+18` as an integer only up to 2^53, so the path that sifts a request's wrong records first spells such numbers out.

**Test.** `tests/gateway/test_telemetry_routes.py`, `tests/ingest/test_messages.py`.

**Cost.** A request with such a number is parsed twice.
