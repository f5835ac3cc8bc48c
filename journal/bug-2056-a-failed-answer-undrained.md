# Bug 2056: a failed or partial answer undrained a host

**Found by** a model-run tester. A host was undrained while one query of its `any` had always failed, and another by an answer marked `isPartial`.

**Cause.** `any` leaves out a member that never reported, and could not tell an empty answer from a failed one. `isPartial` was not read.

**Fix.** The fold stores whether each query is failing, and such a member is unknown meanwhile. A partial answer is a failure. That was checked against a mock, and not a VictoriaMetrics cluster.

**Tests.** `tests/runbooks/test_query_evidence.py` and `test_queries.py`.

**Cost.** Undos under an `any` wait while any of its queries fails. Not timed.
