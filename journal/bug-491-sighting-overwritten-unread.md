# Bug 491: a 403 from the archive passed for "no sighting"

- **Found by** a model-run tester, with SeaweedFS.
- **How it showed.** Snapshots of five members were put back with an S3 key that had since changed, and the key was mended 10 s later. No new generation began, an acknowledged stop was gone, and the archive's sighting was overwritten unread.
- **Cause.** S3 answers 403 both for refused keys and, without `s3:ListBucket`, for a missing object. The leader read the sighting once, took 403 for none, and then retried only the write.
- **Fix.** `Archive.sighting` believes "none" only if the object is missing twice, and this member's sign is seen after each look. Otherwise it raises `Unavailable`, and the leader reads again.
- **Other callers of `size`** (by reading). `check`, `keep`, `look_for_sign` and `_from_any` fail or write the same bytes again. Left as it was: in a move, `_ask_former` takes a former bucket's 403 for "not there", and `gather` does so for the present one.
- **Test.** `tests/log/archive/test_refused_sighting.py`, with a mock bucket. The tester's script passes, on real processes and SeaweedFS.
- **Cost.** Three more HEAD requests when a generation has no sighting yet. The first sighting waits for the leader's sign, which every member writes when it starts, and again within a minute of its loss.
