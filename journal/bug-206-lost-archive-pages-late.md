# Bug 206: a lost archive paged after 71 s

**Found by** the model-run tester of the log and storage. The bug's other part, a frozen source, is discovery's.

**How it showed.** On an idle cluster, `archive_failing` came 61 s after the folder went.

**Cause.** An idle archive was checked once a minute.

**Fix.** Each member looks for one object every 2 s, and the 10 s count from the last call that worked.

**Tests.** `tests/log/archive/test_archive_moves.py::test_an_idle_archive_is_looked_at_in_every_round`. There is no case.

**Cost.** About 216,000 `HEAD` requests a day for five members, where there were about 58,000 requests.
