# Bug 915: `why TARGET` names a rule that no longer blocks

**Found** by the model that built expiring holds, from reading the code. It was never released.

**Cause.** A need that goes from one blocker to another gets no new decision, and `why` quoted the last decision.
So when a hold ended while a budget was full, it still blamed the hold.

**Fix.** The prospect carries the present rule. The last decision is quoted only if it names that rule.

**Test.** `test_why_gives_the_holds_reason_and_then_the_rule_that_blocks_in_its_place`, in `tests/gate/orders/test_holds.py`.

**Cost.** In that case `why` names the rule without its figures.
