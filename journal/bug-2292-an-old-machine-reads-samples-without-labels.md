# Bug 2292: after the hand-over, a machine of 0.8.0 reads new samples without their labels

**Found by** a model-run tester.

**How it showed.** Three members were upgraded from 0.8.0, and one of them stored a sample by remote write or OTLP. `/v1/log` at an old machine answered 200 with the same position and no `labels`.
Failed 2 of 2. It passed with all five upgraded.

**Cause.** The old gateway is not ready, but still serves the shared log. It ignores the frame's new `label_tables` (`evidence/frames/frame.py`), and `labelled_at` is no longer written.

**Test.** An expected failure in `tests/known_bugs/test_shared_log_in_mid_upgrade.py`.
