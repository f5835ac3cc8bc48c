# Bug 351: a key in cluster.json's archive URL went into the log

**Found by** the model-run tester of the log, after the fix of bug 129.

**How it showed.** After a hand edit before the first start, the gateway refused the URL, but it was in all five logs by then.

**Cause.** The log's archiver proposed the file's address by itself, unchecked.

**Fix.** It checks the address as a setting is checked. One that fails is not used, and standard error gives the reason.

**Test.** `tests/log/archive/test_first_archive.py`. In the tester's script the key is in no member's log.

**Cost.** One check at each start, not timed. A key that is in a log already stays there.
