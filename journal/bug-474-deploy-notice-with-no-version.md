# 474. A deploy notice with no version was ignored in silence

Found by a model-run tester, on real processes.

An OTLP `deploy` record had its version in an attribute, and no body. It got a plain 200 and no page. When the next version failed, the rollback skipped that one. An event with no `text` did the same.

**Cause.** The fold ignores such a notice, and no route checked for one.

**Fix.** The intake, which every route passes, logs the page `no version` before it stores such a notice, and OTLP's answer carries the same words. A stale marker is not such a notice.

The notice still counts for nothing until it is sent again, since the log does not say what to go back to. Refusing it would cost the other events of its batch on `/v1/events`,
and OTLP exporters only log a refusal. Taking it for a deploy of an unnamed version would change what old logs mean.

**Test.** `tests/gateway/test_notices_without_versions.py`.

**Cost.** One more pass over the details of a request that has deploy notices.

**Still open.** Unless the notice is sent again, the next rollback skips its version. `test_474_*` in `tests/known_bugs/test_bounds_and_waits.py` is expected to fail.
