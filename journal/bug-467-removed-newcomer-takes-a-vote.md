# Bug 467: a newcomer that was removed still takes a log member's vote

**Found by** a model-run tester, on real processes.

**How it showed.** `machine replace n2 n7` was interrupted, and `machine remove n7` answered that n7 could be stopped. n7 started, took n2's vote, and was stopped. `status` showed five of five ready, and with two more machines down no write was taken.

**Cause.** `remove_machine` looks only at the gate's list, and not at the member that is joining the log. A member that has lost its vote still says that it is ready.

**Fix.** Not yet fixed.

**Test.** `test_467_a_newcomer_is_either_removed_or_not_said_to_be`, in `tests/known_bugs/test_upgrades_and_machines.py`, is expected to fail.
