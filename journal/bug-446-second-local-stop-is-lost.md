# Bug 446: a second `stop --local` on a halted machine is lost

**Found by** a model-run tester, on real processes.

**How it showed.** A machine could send but heard nothing. Its local stop reached the log, and a person resumed. A second local stop said that it would be logged. When the link healed, no stop was in force, and that machine acted again.

**Cause.** `StopSwitch._stop` makes no new record while the machine is halted, and the gate has a receipt for the first one's key.

**Fix.** Not yet fixed.

**Test.** `test_446_a_second_local_stop_counts_after_the_first_was_resumed`, in `tests/known_bugs/test_stops_and_budgets.py`, is expected to fail.
