# Bug 352: a move after the upgrade stored the whole archive twice

**Found by** the model-run tester of the log.

**How it showed.** 0.6.0 had moved the archive once, and the old one was deleted. The next move wrote 26 objects for 13
segments.

**Cause.** 0.6.0's snapshot does not list the archives that a move has finished with. So the deleted one's error meant that it
might hold either name of a segment, and both were written.

**Fix.** If the last move has ended when a new one begins, all earlier archives count as finished with.

**Test.** `tests/log/archive/test_first_archive.py`. In the tester's script no segment is copied twice.

**Cost.** None is expected. It was not timed.
