# Bug 2373: a sliding range undrains a dead host

**Found by** a model-run tester, on real processes. An undo runs on old samples. The fix of bug 2275 lets this through. 0.8.0 does it too, so it is no regression against the release.

**Promise.** Missing data is never health (W12), and a measurement is dated when it was taken.

**Trigger.** A host is drained by `max_over_time` of over five minutes. It gives falling readings, and dies while the range still holds the high one.

**Cause.** `ingest/backdated.py` restates a held value as of now, and `native/fold.c`, line 707, counts it whenever it differs. As old samples leave the range, each change is a new reading.

**Runs.** Undrained about 27 s after its last sample, under an `unknown_after_s` of 10, in three runs of three. The high sample was back-filled to save waiting. With level readings it stays drained.

**Fix.** A restated value is filed only if the row has no reading.

**Test.** `tests/runbooks/test_held_values_and_late_series.py`.

**Cost.** A rare sample that comes during a long outage of the query is missed, so its series is unknown until the next.
