# Bug 118: the steps for a new bundle put every disk in doubt

**Found by** the model-run tester of the log and storage.

**How it showed.** After `chown -R` on running machines, nothing showed. After a later power cut, four whole machines
had no quorum.

**Cause.** The witness knows the data folder by a file's inode and change time, which `chown` moves. A member read them
only once.

**Fix.** A running member holds that file open, looks at it every 250 ms, and tells its witness of a change. The
manual's `chown` now has `--from=root`, so it leaves the data alone on a stopped machine too.

The file's birth time would cover stopped machines as well. It was not used, because it cannot tell a backup that is
copied over the folder in place, witness and all, from the original.

**Tests.** `tests/log/test_starting.py`. The case passes.

**Cost.** One `fstat` every 250 ms, not timed. A `chown` of a stopped member's files still puts it in doubt for that
start, and it says so.
