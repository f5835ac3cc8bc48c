# 335. Modest senders were refused behind bulky ones once their frame was over 64 KiB

Found by a model-run tester who tried the fix of [116](bug-116-bulky-senders-jam-the-log.md).

On 40 Mbit/s links beside ten log shippers, 19 of 38 requests of 10,000 samples got 503.

**Cause.** The leader knew only a frame's size. The gateway knows which senders are modest, and did not tell it.

**Fix.** An append says if all of its frame is from modest senders, in events and in bytes. The leader treats that as a
small frame. The gateways' reserves bound how much can pass so. A frame that also has others' batches goes by its size.

**Considered, and not built.** Smallest first still waits for a gap that comes less often than a frame may wait. A limit that grows with the link's rate lets middling bulk crowd out the smallest frames.

**Tests.** `tests/log/test_overload.py` and `tests/gateway/intake/test_shares.py`. On real processes, with such links and ten senders
of 2 MB batches, all 23 requests of 10,000 samples were stored (one run, at a load of 33).

**Cost.** One more field in an append.
