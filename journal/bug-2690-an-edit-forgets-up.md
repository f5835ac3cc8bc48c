# Bug 2690: a gateway forgot `up`, and a host under test was drained (partly open)

**Found by** a model-run tester, on real processes. 0.8.0 passes the script: this came with the fixes of [2053](bug-2053-which-up-tells.md) and 2237.

**How it showed.** A burn-in controller on one listed host reports on others, and its `up` is sent. Somebody edits an unrelated threshold, or the machine restarts. An alert that a test has begun then comes before the next scrape.
It is stored with no subject, `disputed burn_in` pages, and the host is drained under its test.

**Cause.** Such an edit needs a new reader of series, which began with no memory of scrape targets. With no `up`, the labels fit two stories.

**Fix.** A new reader takes over what the old one had heard, unless the policy's `labels` have changed. The tester's script passes with the edit.

**Still open.** A gateway that has just started has heard no `up`, for as long as one scrape interval.

**Tests.** `tests/gateway/test_ups_across_edits.py`, which failed without the fix, and `tests/known_bugs/test_ups_after_a_restart.py`.

**Cost.** None on the path of a request.
