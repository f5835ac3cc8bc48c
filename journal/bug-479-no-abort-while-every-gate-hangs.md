# Bug 479: a stop aborted nothing while every gate hung

**Found by** a model-run tester, by reading, and then shown on real processes by a model-run fixer.

**How it showed.** The stop was acknowledged, and a running action got no abort in the 75 s until the gates returned. With the gates up it came in 0.1 s.

**Cause.** Executors learnt of aborts only from a gate. They read the log's newest stop only before a new effect.

**Fix.** While an action runs, its executors read the log's head once a second. If that has a stop which their view lacks 3 s later, they ask all five gates for it.
If none has it in 3 s more, they read the stop from the log and abort. A new generation aborts nothing, since its actions may be another cluster's ([137](bug-137-copy-aborts-the-original.md)).

The gates are asked first because only they can tell a stop from a repeat of one that was lifted. With no gate such a repeat aborts too: its sender was told that all is stopped.

**Tests.** `test_only_an_abort_is_sent_past_a_stop_that_the_gates_have_yet_to_apply` and `test_a_stop_is_taken_from_the_log_only_if_no_gate_has_applied_it`.

**Cost.** One barrier a second on each machine that follows a running action. The abort comes about 10 s after the stop.

**A lead that was no bug.** No `gate_down` page came in those 75 s. A paused gate says nothing, so its page is `gate_silent`, after a minute and the 10 s that any trouble waits. In a longer run it came after 74 s.
