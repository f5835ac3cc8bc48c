# Bug 5621: healthy hosts are power-cycled if their gateway restarts, and dies again before a heartbeat comes

**Found by** a model-run tester of the fix of [bug 5461](bug-5461-a-sender-was-still-backing-off.md), on real processes. It is a gap in the fix of [bug 5010](bug-5010-refused-heartbeats-read-as-death.md), and it is open.

**How it shows.** Three senders each sent 20 hosts' heartbeats to a machine of their own, under a `silent_for_s` of 20 s. One machine was killed and started again. Before its sender had tried again, it was killed a second time, and stayed down. Nine healthy hosts were power-cycled, which is all that the brake allowed. None was when the machine stayed down after the first kill.

**The promise.** [The manual](../docs/evidence.md#heartbeats-that-galewatch-keeps-out) holds a subject up while every gateway that took its last few minutes of that signal is down.

**Cause.** A new gateway process has taken no heartbeats, so its first record has no `next_within_s` (`goes_on` in `gateway/intake/holdups.py`). The gates then set its `due_at` to infinity, and it can never be overdue, though it is still the only way of those hosts. The checker has the same rule.

**A fix** may be for a new process to keep promising records for `RETELL_S` from its start, as if it had just taken a heartbeat. That was not tried.

**Until it is fixed,** give each sender several machines.

**Test.** `test_5621_hosts_are_spared_if_their_gateway_dies_again_before_a_heartbeat`, which is expected to fail.
