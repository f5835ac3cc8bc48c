# Bug 424: a hold that came while an executor waited for its gate was missed

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** A call was permitted by a view as old as the wait, which has no limit.

**Cause.** After the wait the executor asked the log only for its newest stop.

**Fix.** If the wait took over 2 s and the log has moved on, it checks again, and after three tries sends nothing. A hold in the last 2 s of a wait can still be followed by the call, and then by its abort. To end that, the log's head would have to name the newest hold.

**Test.** `test_a_hold_that_comes_during_a_long_wait_for_the_gate_is_seen`.

**Cost.** A machine whose gate stays over 2 s behind a busy log makes no calls. Not timed.
