# Bug 149: room that an edit freed did not go to the oldest need

**Found by** the model-run tester of the rules.

**Cause.** The order held only because a queue woke no more needs than it had room for. An edit woke them all, and the first to have votes won.

**Fix.** A need in a budget's queue opens a slot only if there is room for it and all before it, whatever woke it.

**Test.** `test_room_that_an_edit_frees_goes_to_the_oldest_whoever_has_votes_first`. The case passes.

**Cost.** Not timed.
