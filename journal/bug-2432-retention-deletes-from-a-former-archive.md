# Bug 2432: retention deletes from an archive that was unset

**Found by** a model-run tester, on real processes.

**How it showed.** The archive was unset, and `retention_s` was set. An hour later, by hurried clocks, the bucket's segment was deleted, though the manual says that nothing is deleted from a former archive.
Failed 2 of 2, and passed if a move had first finished with that bucket.

**Cause.** `Archive.delete` deletes from every archive that no move has finished with. That is deliberate, and the manual of 0.8.0 had the condition. Its rewriting dropped that.

**Fix.** The manual, since the behaviour is right. An unset archive holds the only copy of part of the log, which is still read from there, and a retention promises to delete old evidence.
The manual of 0.8.0, the only release with a retention, spares only "a former archive that a move has finished with". It also said that what earlier generations archived stays. Both are back.

**Test.** `tests/log/archive/test_expiry.py` checks both halves. It replaces the expected failure, which asked for the opposite.
