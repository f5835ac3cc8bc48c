# Bug 2292: after the hand-over, a machine of 0.8.0 reads new samples without their labels

**Found by** a model-run tester.

**How it showed.** Three members were upgraded from 0.8.0, and one of them stored a sample by remote write or OTLP. `/v1/log` at an old machine answered 200 with the same position and no `labels`.
Failed 2 of 2. It passed with all five upgraded.

**Cause.** The old gateway is not ready, but still serves the shared log. It ignores the frame's new `label_tables` (`evidence/frames/frame.py`), and `labelled_at` is no longer written.

**Fix.** A frame with label tables stores the complement of its catalog's version. 0.8.0 finds no such catalog and answers 503, so a client asks another machine. Only a gateway that has its names from a gate of this release writes such frames, so none comes before the hand-over.

Not built: a new format number, which 0.8.0 would answer with 500, and storing the labels in 0.8.0's way as well, which would cost room for good.

**Test.** `tests/formats/test_sharing_a_log.py`, beside a real 0.8.0.

**Cost.** Until it is upgraded, an old machine cannot serve a page that has such a frame. One operation a frame, not timed.
