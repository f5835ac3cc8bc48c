# Bug 197: the client's `call` never left a machine that drops packets

**Found by** the model-run tester of clients and telemetry.

**How it showed.** Three stops in a row each waited out the whole patience on the same machine.

**Cause.** Connecting had no time limit, and a call that failed left its machine first in line.

**The fix.** A call that cannot be repeated opens a connection of its own, and moves on if that is not taken in 0.3 s, or
longer at each miss. Any call that fails or is cancelled sends the next one elsewhere.

**Tests.** `test_a_call_that_cannot_be_repeated_leaves_a_silent_machine`. The case passes.

**Cost.** One more connection, and TLS handshake, for each such call. It was not timed.
