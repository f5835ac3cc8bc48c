# Bug 2222: a retraction omits the decisions of a renamed kind

**Found by** a model-run tester, on real processes. **Open.** A host was drained on false samples and undrained, and `drain_host` was then renamed. A retraction of those samples lists no decision, and says `complete: true`.

**Cause.** `_account` in `gateway/api/retractions.py` looks each decision's kind up in today's policy, and skips it if that lacks it.

**Test.** `tests/known_bugs/test_operators_tools.py`, an expected failure.
