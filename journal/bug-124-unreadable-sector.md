# Bug 124: one unreadable sector made a log process crash for ever

**Found by** the model-run tester of the log and storage.

**How it showed.** EIO in the open segment: twelve crashes a minute.

**Cause.** The start treated only wrong bytes as damage.

**Fix.** A file that cannot be read is set aside, and the disk is in doubt, but only if the other members answer a
linearizable read. Otherwise the process exits with the file's name, and tries again. Setting it aside at once would
have turned a moment's error on shared storage into the loss of the log's end on all five.

**Tests.** `tests/log/storage/test_bad_sectors.py`, for the open segment, the promises, the snapshot and the witness. The case
passes.

**Cost.** None on a sound disk. If three members have unreadable files at once, a person must set them aside.
