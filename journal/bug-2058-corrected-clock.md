# Bug 2058: a sender whose clock was corrected goes unheard

**Found by** a model-run tester. A host's clock had been 50 s fast for a minute. Once it was put right, 35 s of bad samples left the host clear.

**Cause.** A sample from a fast clock is dated at its arrival, so its copies are known by the sender's own dates. A corrected clock gives those same dates again.

**Fix.** The first such sample that is within 2 s of log time, or behind it, starts a wait, which any sample of the fast clock ends. After 2 s, and once the fast clock has missed its turn,
samples dated since the wait began count, in a run of their own. See `is_put_right` in `native/fold.c`. The wait is kept in the row's `ahead_from`, so rows have not grown.

Copies that lag by about the clock's error, and go on after the originals have stopped, cannot be told from a correction. They now count again, in their own order.
Facts, and a clock that is put only partly right, still go unheard: that is bug 2260.

**Test.** `tests/evidence/test_corrected_clocks.py`. Its six corrections failed before. Its seeded streams of copies passed before too, and guard the fix.

**Cost.** Only samples that used to be thrown away take the new path. It was not timed.
