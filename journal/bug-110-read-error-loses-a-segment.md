# Bug 110: a moment's read error on all five made a sound segment lost

**Found by** the model-run tester of suspected losses.

**How it showed.** One read during a brief EIO visited all five members. Each dropped the segment, and status advised
`recover`.

**Cause.** A discarded file was never read again.

**Fix.** The listing of the folder, every 5 s, checks any file that covers entries which no member can supply, and takes
it back if it is sound. So a file that is put back needs no restart either.

**Tests.** `tests/log/test_starting.py`. The case passes.

**Cost.** A segment that is damaged everywhere is read every 5 s. That was not timed.
