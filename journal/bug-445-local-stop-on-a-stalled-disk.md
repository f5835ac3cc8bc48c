# Bug 445: `stop --local` on a stalled disk stopped nothing

**Found by** a model-run tester, on real processes.

**How it showed.** One machine's file system was frozen, and the other four were well. `galewatch stop --local` waited 10 s and said that no machine was running. No stop reached the log, and 25 later drains ran.

**Cause.** `StopSwitch._stop` wrote and synced the halt note on the supervisor's event loop, before the stop was sent or the executor ended. The command took its timeout for a machine that is not running.

**Fix.** One task keeps the note equal to the record, on a thread, and neither the halt nor the stop waits for it. An answer of `halted` waits 2 s more
for the disk, and otherwise says that the halt is not saved. The command no longer takes a machine that is silent for one that is not running.

**Test.** `test_a_stalled_disk_holds_up_neither_the_halt_nor_the_stop`. The tester's script passes.

**Cost.** On a stalled disk with no quorum, the command takes 6 s and not 4.
