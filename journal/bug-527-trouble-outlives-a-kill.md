# Bug 527: a killed executor leaves its trouble's alert firing

**Found by** a model-run tester. The report had no script, so the causes are from reading, and each is shown by a test.

**Cause.** The next executor resolves what `DATA/troubles` lists, and the file could lack a page that was firing. It was written up to 0.5 s after the page was sent.
It could not be written at all on a full disk, which is itself a trouble. And a page left it once one Alertmanager peer had the resolve, while the others were owed theirs only in memory.

**Fix.** A page is noted before it is sent, waiting at most 2 s. The file has 16 KiB from the start, and is written in place. A page leaves it only when no peer is owed its resolve.
Asking Alertmanager what is firing would need no file, but it needs read access, and two clusters with the same machine names would resolve each other's alerts.

**Test.** Three tests in `tests/executor/test_paging.py`.

**Cost.** A trouble pages up to 0.5 s later, and its resolve is usually sent twice. A full copy-on-write file system, or a disk that takes no writes, still leaves the alert to its 15 minutes.
