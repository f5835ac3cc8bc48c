# Bug 123: with two disks full for a while, one more loss left no stop

**Found by** the model-run tester of the log and storage.

**How it showed.** Two members were full while 24 MB was stored. Then the leader went down, and stops and reads got 503.

**Cause.** A full member is sent nothing, and had to write all that it had missed from its 16 MiB reserve.

**Fix.** While a voter is full, the leader ends a segment after every 4 MiB with a mark, and such a member is sent the
snapshot in place of sealed entries. A larger reserve was the other way, but it would need two segments, and small disks
do not have that.

**Tests.** `tests/log/storage/test_full_backlog.py`. The case passes.

**Cost.** Up to eight times as many segments while a disk is full, which was not timed. The mark is part of the format:
0.6.0 does not end a segment there. A snapshot that is itself larger than the reserve still does not fit.
