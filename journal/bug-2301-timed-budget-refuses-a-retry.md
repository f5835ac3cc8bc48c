# Bug 2301: a timed budget refused the retry of a failed action

**Found by** a model-run tester, on real processes.

**How it showed.** Under a budget of one evacuation a day, one failed part way. Neither a person nor, once it was resolved as `failed`, the agent could try it again that day. 0.8.0 allowed that.

**Cause.** The fix that gave each repeat a place of its own took a retry for a repeat.

**Fix.** An action that was resolved as `failed` makes no repeat, and a person's retry takes over the place of a failure (`TargetState.deeds`). Exempting every failure was rejected, since the agent could then retry a failing reboot without end. The checker has the same rule.

**Test.** `tests/runbooks/test_undos_and_retries.py`, and `tests/check/test_halts.py` for the checker.

**Cost.** Not timed. `Past` has three more fields, with defaults. A retry is still a repeat if 0.8.0 stored the failure, or its target has since left and returned.
