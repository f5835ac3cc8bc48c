# Bug 220: a damaged chunk that was put back was ignored

**Found by** the model-run tester of the log and storage.

**How it showed.** `history_lost` stood after the file had been restored.

**Cause.** Nothing read a damaged file again.

**Fix.** The look at the folder, once a second, checks a damaged file again if it has changed, or if it could not be
read.

**Tests.** `tests/gate/server/test_files.py`. The case passes.

**Cost.** None with no damage.
