# Bug 1131: an election in a hand-over makes every member convert again

**Found by** [killing the leader in an upgrade under load](upgrading-under-load.md).

**Cause.** A member polls the log while it converts. A poll that failed ended its part, and the next began with nothing.

**Fix.** It waits for the log, and keeps its conversion unless more has been confirmed meanwhile.

**Test.** `tests/gate/server/test_handover.py`.

**Cost.** None that was found.
