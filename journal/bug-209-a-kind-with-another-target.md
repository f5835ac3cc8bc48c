# Bug 209: changing a kind's target broke the overview, `status` and `why`

**Found by** the model-run tester of the rules.

**Cause.** Both looked up an old action by its kind's name in today's policy. So a service was counted in a rack's budget, and `why` asked for
a host's signal about a service.

**Fix.** A budget counts only targets of its own type. `why` shows the premise without samples if its signal is not about the kind's present target.

**Tests.** One in `tests/gate/actions/test_budgets.py`, and the last in `tests/operations/test_why.py`. Both cases pass.

**Cost.** None known. Not timed.
