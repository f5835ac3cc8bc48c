# 490. Calls that swallow their cancellation hold every turn

Found by a model-run tester, on real processes. **Not yet fixed.**

A Python reasoner retried in a loop with a bare `except:`, for 20 hosts. Those calls outlived `timeout_s`, and no later need was asked about. Needs were escalated, but `reasoner_failing` never paged.

**Cause.** The timeout only cancels the call, and a wait for a turn that runs out is no failure.

**Test.** `test_490_*` in `tests/known_bugs/test_odd_answers.py`, which is expected to fail.
