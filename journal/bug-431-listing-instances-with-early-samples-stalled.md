# Bug 431: the patch that listed instances with early samples stalled every decision

**Found by** a model-run tester of rollbacks. It was a regression of the fix that keeps such samples (bug 157).

**How it showed.** One patch listed 19,000 pods that had sent 120 samples each. An unrelated drain took 42 s.

**Cause.** The patch replayed every kept sample.

**The fix.** Patches read 50,000 samples at once, and 5,000 a second of log time. An instance past that gets an unclear trace, as in
[bug 427](bug-427-samples-of-unlisted-instances-stopped-decisions.md).

**Test.** `test_what_is_left_out_leaves_the_version_unknown` in `tests/gate/deploys/test_unlisted_instances.py`, with `reading`.

**Cost.** A rollback to a version whose instances were not read becomes a page. In one run of the tester's case the drain took 4.6 s, at a load
average of 177. That case sends faster than samples are now kept, so it does not time the ration of reading by itself.
