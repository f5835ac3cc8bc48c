# Bug 476: an inventory that showed another version for a moment made a bad deploy immune

**Found by** a model-run tester, once on real processes, and then repeated in process with a control. It was not run on 0.6.0.

**How it showed.** After a notice of v2, the inventory showed v2, then v1 or v3 for 4 s, and then v2 again. All pods then failed for 130 s, with no rollback and no page.

**Cause.** Each change that no notice explains is a deploy with no date, and such a deploy had no window in which to act or page.

**Fix.** A release that the inventory brings back keeps the date of its notice (`Release.noticed`), if no other deploy has had a date since. If it fails within that deploy's
15 minutes, `deploy cannot tell` pages. It is not rolled back: the log is the same if a person went to v3 and rolled that back to v2 with no notices, and a person's rollback
is never undone.

**Test.** `tests/gate/inventory/test_flapping_inventory.py`.

**Cost.** None in stored state. The timeline and the verdicts are as they were.
