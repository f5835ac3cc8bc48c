# Bug 911: the checker takes a new time for approvals for a lift

**Found by** a model-run engineer, with `python -m tests.check.rehearsed 36 36 holds bare`. It is a false alarm.

**Cause.** One person sets `approve` twice, with 5 s and then 60 s, and goes back to `live` with no prefix. The manual refuses that only after a lift, or an order by another person or for another reason.
The checker counted the second order as a lift. So it took the third for refused, and wanted approvals from then on.

**Fix.** An order that keeps the mode is no lift.

**Test.** `test_another_time_for_approvals_lets_a_lift_go_without_a_prefix`, in `tests/check/test_stories.py`.
