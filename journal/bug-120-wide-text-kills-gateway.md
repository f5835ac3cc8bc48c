# Bug 120: one OTLP request of 4 MB killed a gateway

**Found by** the model-run tester of clients and telemetry.

**How it showed.** 48 records shared a million four-byte characters, and the process ended.

**Cause.** The limits counted characters, so the frame passed the log's limit. Its error was not one that the sender of
frames caught.

**The fix.** The limits count bytes of UTF-8. Any error in packing or appending a frame fails that frame's requests with 503,
and is logged. A large batch has a frame to itself.

**Tests.** `test_the_limits_count_bytes_and_not_characters`, and
`test_a_frame_that_fails_costs_only_its_requests_and_keeps_none`. The case passes.

**Cost.** Text that is not ASCII reaches the limits sooner. The times are in [bug
111](bug-111-one-record-costs-the-request.md).
