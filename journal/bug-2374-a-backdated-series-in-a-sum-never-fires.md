# Bug 2374: a backdated series in a sum never fires

**Found by** a model-run tester, on real processes. A right action no longer happens. It is a regression against 0.8.0, from the fix of bug 2271.

**Promise.** docs/policy.md: a value that its exporter dates minutes back counts when it arrives.

**Trigger.** `sum by (host)` of a prompt, healthy series and a faulty one whose exporter dates it back by more than `unknown_after_s`.

**Cause.** `ingest/scrape_dates.py`, line 166: the copy on live series always leaves the late one out, so every answer is stale, although that series' date moves on.

**Runs.** No action in three runs of three. Beside twenty healthy hosts, nothing paged in 40 s either. It acts without the backdating, and so does 0.8.0 with it.

**Fix.** Such a value is dated by its overdue series. Those of an ended series stand still, and those of a late one move on and count when they arrive.

**Test.** `tests/runbooks/test_held_values_and_late_series.py`.

**Cost.** Two more reads of each selector. The first reading waits until the late dates pass the last prompt one.
