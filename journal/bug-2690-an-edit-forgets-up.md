# Bug 2690: a gateway forgot `up`, and a host under test was drained (partly open)

**Found by** a model-run tester, on real processes. 0.8.0 passes the script: this came with the fixes of [2053](bug-2053-which-up-tells.md) and 2237.

**How it showed.** A burn-in controller on one listed host reports on others, and its `up` is sent. Somebody edits an unrelated threshold, or the machine restarts. An alert that a test has begun then comes before the next scrape.
It is stored with no subject, `disputed burn_in` pages, and the host is drained under its test.

**Cause.** Such an edit needs a new reader of series, which began with no memory of scrape targets. With no `up`, the labels fit two stories.

**Fix.** A new reader takes over what the old one had heard, unless the policy's `labels` have changed. The tester's script passes with the edit.

A gateway that has just started has heard no `up`, for as long as one scrape interval. Nor has one whose `labels` were edited.
So a fact that only its `instance` disputes is stored for the host that it names, and pages. An `up` can never move such a series to another host, so its end always reaches the same fact.

| Not built | Why not |
|---|---|
| Answer 503 for a scrape interval after a start | The host is drained while the alert waits |
| Hold both hosts | Once `up` has settled it, the end reaches only one |

**Still open.** If `host` and `node` disagree, or a tenant's labels do, an `up` may choose either, so such a fact is stored for nobody in that interval. 0.8.0 did the same.
By reading: a symptom's alert or resolve that is disputed then is stored for nobody too, and pages.

**Tests.** `tests/gateway/test_ups_across_edits.py`, which failed without the fix, and `tests/known_bugs/test_ups_after_a_restart.py`.

**Cost.** If the scraper did add `host`, its own host is held while the fact holds, with a page. Not timed.
