# 474. A deploy notice with no version is ignored in silence

Found by a model-run tester, on real processes. **Not yet fixed.**

An OTLP `deploy` record had its version in an attribute, and no body. It got a plain 200 and no page. When the next version failed, the rollback skipped that one. An event with no `text` does the same.

**Cause.** The fold ignores such a notice, and no route checks for one.

**Test.** `test_474_*` in `tests/known_bugs/test_connectors.py`, which is expected to fail.
