# Bug 509: a remote-write message of an unknown type got 204, and was lost

**Found by** a model-run tester, who read the route beside the 2.0 specification.

**Cause.** The route refused one text in the Content-Type and read everything else as 1.0. Protobuf skips unknown fields, so another message was an empty request.

**Fix.** The Content-Type's `proto` must be one of the two known messages, and a body that is not empty must have a field of that message. Otherwise the answer is 415,
and `refused_remote_write` pages, because Prometheus drops what gets a 415. A 2.0 body under a bare Content-Type is refused and not guessed at: the specification says that the header decides.
OTLP's JSON had the same fault for a body sent to the wrong route, which now gets 400. Its protobuf cannot be told so, since logs and metrics use the same field numbers.

**Test.** `tests/ingest/test_messages.py`, `tests/gateway/test_telemetry_routes.py`.

**Cost.** One comparison for each top-level field. Not timed.
