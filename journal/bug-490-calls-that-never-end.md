# 490. A Python reasoner's calls that ignored their cancellation held every turn

Found by a model-run tester, on real processes.

A reasoner retried a lookup in a loop with a bare `except:`, for 20 hosts. Those calls took all 16 turns on each machine, another host was never asked about, and `reasoner_failing` did not page.

**Cause.** The reasoner was awaited in the caller's task, so a timeout could only ask it to end.

**Fix.** It runs in a task of its own. At the timeout that is cancelled and left behind, the call is late, and its turn is free. A seat has one such task at most, since its next call waits for it.

**Test.** `test_calls_that_ignore_their_cancellation_are_late_give_their_turns_back_and_do_not_pile_up`. The tester's script passes.

**Cost.** One more task for each call. Calls that are left behind go on beyond `calls_at_once`, since nothing can end them.
