# Bug 322: the claim did not check `rate` or `hold_down` again

**Found by** the model-run tester of the record. A drain that had waited for approval ran against a rule that an edit had since brought.

**Cause.** The claim asked only the rules about other targets, since the others would have counted the action itself.

**Fix.** It asks those too, of the past without this action. A person's action is not held to the hold-down again, since they may have overridden it.

**Test.** `test_a_claim_heeds_a_rate_or_a_hold_down_that_came_after_the_commit`.

**Cost.** Not timed.
