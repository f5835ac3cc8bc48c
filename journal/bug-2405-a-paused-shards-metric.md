# Bug 2405: the test of a paused shard failed once (open)

**Found by** CI, at a load average of 85 on 32 cores.

**How it showed.** In `test_a_paused_shard_is_named_and_then_replaced`, the status named the shard, and the next `/metrics` lacked its gauge of 0.

**Cause.** Not shown. By reading, `/metrics` leaves out a gate that takes over a second to answer, and the gauge also goes once the shard is replaced. The test is unchanged.
