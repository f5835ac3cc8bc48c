# Bug 441: a bare `live` that came 2 s late lifted a newer `shadow`

**Found by** a model-run tester of the fixes, twice on real processes. 0.6.0 has it too.

**Cause.** A stop or a hold that is ordered on top of a different one is lifted only with a `prefix`. Modes were left out of that rule.

**Fix.** They follow it, unless the earlier mode was `live`.

**Test.** `test_a_bare_live_needs_a_prefix_after_a_shadow_that_was_set_for_another_reason`.

**Cost.** A program that sends no `prefix` gets 409 after `approve` and `shadow` have followed each other with different reasons.
