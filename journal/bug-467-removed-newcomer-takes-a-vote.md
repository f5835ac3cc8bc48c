# Bug 467: a newcomer that was removed still takes a log member's vote

**Found by** a model-run tester, on real processes.

**How it showed.** `machine replace n2 n7` was interrupted, and `machine remove n7` answered that n7 could be stopped. n7 started, took n2's vote, and was stopped. `status` showed five of five ready, and with two more machines down no write was taken.

**Cause.** `remove_machine` looks only at the gate's list, and not at the member that is joining the log. A member that has lost its vote still says that it is ready.

**Fix.** The removal is refused while the log lists the machine, as a learner or a voter, and says how to go on. A replacement still cannot be cancelled, only finished or given
another machine. A member that has lost its vote and is still listed, between those two steps, still says that it is ready.

**Test.** `test_a_newcomer_is_either_removed_or_not_said_to_be`. The tester's script passes.

**Cost.** One question to the leader for each removal.
