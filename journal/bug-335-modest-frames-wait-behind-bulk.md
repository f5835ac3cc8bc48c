# 335. Modest senders are refused behind bulky ones once their frame is over 64 KiB

Found by a model-run tester who tried the fix of [116](bug-116-bulky-senders-jam-the-log.md). **Open.**

On 40 Mbit/s links beside ten log shippers, 19 of 38 requests of 10,000 samples got 503. In batches of 2,500 none did. 0.6.0 jammed altogether there.

**Cause.** The leader knows only a frame's size. The gateway knows which senders are modest, and does not tell it.

**Considered, and not built.** Smallest first still waits for a gap that comes less often than a frame may wait. A limit that grows with the link's rate lets middling bulk crowd out the smallest frames. What is left to try is a flag on the append.

**Test.** `tests/known_bugs/test_log.py`, expected to fail.
