# Bug 2694: more bodies got 200 from the OTLP routes, and vanished

**Found by** a model-run tester, on real processes. It is what the fix of 2005 left.

**How it showed.** An event or an Alertmanager notification sent to `/v1/logs` or `/v1/metrics`, remote write sent to `/v1/logs`, and OTLP with the former `instrumentation_library` fields each got a plain success. Nothing was stored.

**Cause.** OTLP ignores unknown fields, and only its own other messages were known to be wrong.

**Fix.** A request that gives no record, and has unknown fields where its resources or scopes should be, gets 400. An empty request is still a success, and unknown fields beside records are still ignored. The tester's script passes.

**Test.** `test_no_other_body_passes_for_an_empty_otlp_request` in `tests/ingest/test_messages.py`. Nine of its twelve cases failed without the fix.

**Cost.** A request with no records is parsed twice. Others are not touched.
