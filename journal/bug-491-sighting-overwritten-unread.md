# Bug 491: an archive that refused the keys has its sighting overwritten unread

**Found by** a model-run tester, on real processes and SeaweedFS.

**How it showed.** Snapshots of five members were put back with an S3 key that no longer worked, and the key was mended 10 s later. No generation began. An acknowledged stop was gone with no page, and a host was drained again. With the server paused in place of the wrong key, the cluster stopped and paged.

**Cause.** A 403 reads as a missing object, so `_look_out` in `log/archiver.py` starts with no sighting. It reads only once, and retries the write until that succeeds.

**Fix.** Not yet fixed.

**Test.** `test_491_an_archive_that_refused_the_keys_at_first_shows_that_the_log_went_back`, in `tests/known_bugs/test_moved_workers_and_archive_keys.py`.
