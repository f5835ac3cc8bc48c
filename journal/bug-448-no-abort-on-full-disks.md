# Bug 448: a stop on full disks left a blocking call running

**Found by** a model-run tester, on real processes.

**How it showed.** With all disks full, a stop was acknowledged. A webhook whose `execute` was still open got no abort in 40 s, and got one 0.8 s after there was room.

**Cause.** `Executor._next` logged a claim to settle before it aborted an open call, and a full log takes only stops and marks.

**Fix.** An abort that no target has answered goes out after 3 s, whatever is still unlogged. Other machines wait their usual 6 s more. Its answer decides
nothing: the attempt is settled as before, once the log has room.

Having the gate mark every aborted action as being settled was not built. It would turn each call that is withheld for a stop into a question to the target.

**Test.** `test_a_stop_on_full_disks_aborts_a_call_though_nothing_else_can_be_logged`. The tester's script passes.

**Cost.** If such an abort overtakes its `execute`, which the target then refuses, the action ends as `failed` and pages, where it would have been `cancelled`.
