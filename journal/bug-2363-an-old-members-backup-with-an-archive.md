# Bug 2363: an old member's backup cannot be recovered if the cluster once had an archive

**Found by** a model-run tester.

**How it showed.** A cluster of 0.8.0 unset its archive. Three members were upgraded, and 0.8.0 backed up a fourth. `recover` kept the whole log with no warning, and no machine became ready in 50 s.
Failed 2 of 2. It passed with the archive still set, which supplied the seal.

**Cause.** `recovery/salvage.py` counts on former archives for the hand-over's seal, though gates write only to the present one.

**Fix.** A former archive counts only if it was unset after the hand-over.

**Test.** `tests/recovery/test_damaged_and_old_backups.py`.

**Cost.** Such a backup now recovers only up to the hand-over, and says so.
