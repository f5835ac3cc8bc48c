# Bug 196: one broken link starved a member with an empty disk

**Found by** the model-run testers of storage and of the clients' record.

**How it showed.** A wiped member that could not reach the leader was never ready.

**Cause.** A disk in doubt needs the leader's own report, and no peer passed it on.

**Fix.** After 0.3 s the member also asks through its peers in turn. The inquiry itself reaches the leader, which must
forget what the lost disk acknowledged.

**Tests.** `tests/log/test_starting.py`. The case passes in 6 s.

**Cost.** One more kind of message.
