# Bug 474: a deploy notice with no version was ignored in silence

Found by a model-run tester, on real processes.

An OTLP `deploy` record had its version in an attribute, and no body. It got a plain 200 and no page. When the next version failed, the rollback skipped that one. An event with no `text` did the same.

**Cause.** The fold ignores such a notice, and no route checked for one.

**Fix.** The intake, which every route passes, logs the page `no version` before it stores such a notice, and OTLP's answer carries the same words. A stale marker is not such a notice.

That left the next rollback to skip its version. So the notice now leaves a [hole](holes-in-a-history.md), which no rollback crosses. Refusing it would cost the other
events of its batch on `/v1/events`, and OTLP exporters only log a refusal.

**Test.** `tests/gateway/test_notices_without_versions.py` and `tests/gate/deploys/test_holes.py`.

**Cost.** One more pass over the details of a request that has deploy notices.
A rollback next to a blank notice becomes a page.
