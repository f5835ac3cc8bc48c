# Bug 446: a second `stop --local` on a halted machine was lost

**Found by** a model-run tester, on real processes.

**How it showed.** A machine could send but heard nothing. Its local stop reached the log, and a person resumed. A second local stop said that it would be logged. When the link healed, no stop was in force, and that machine acted again.

**Cause.** `StopSwitch._stop` made no new record while the machine was halted, and the gate had a receipt for the first one's key.

**Fix.** Every request makes a record with a new key, and the halt ends only once the newest is logged.

**Test.** `test_a_second_stop_counts_though_the_first_was_logged_unheard_and_lifted`. The tester's script passes.

**Cost.** A first stop that is still unlogged gives way to the second, and its reason with it. On a full disk the second cannot be saved, and says so.
