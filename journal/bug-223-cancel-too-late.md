# 223. A Cancel that came too late looks as if it had worked

Found by a model-run tester of the console, in Chromium. The dialog closed as for a real cancel while the drain ran on. An order on an ended action said only "is not under way".

**Cause.** The console ignored the answer's body, and the gate forgets an action once it has ended.

**Fix.** The dialog stays open and says that the action had started. The gateway adds the action's state to the refusal of an approval, cancel or resolve, so the command line says it too.

**Test.** `tests/operations/test_console_truth.py::test_a_cancel_that_comes_too_late_says_what_became_of_the_action`.

**Cost.** One more read when such an order is refused.
