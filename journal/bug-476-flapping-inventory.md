# Bug 476: an inventory that shows another version for a moment makes a bad deploy immune (open)

**Found by** a model-run tester, once on real processes, and then repeated in process with a control. It was not run on 0.6.0.

**How it showed.** After a notice of v2, the inventory showed v2, then v1 or v3 for 4 s, and then v2 again. All pods then failed for 130 s, with no rollback and no page.

**Likely cause.** Each change that no notice explains is a deploy with no date, and such a deploy has no window in which to act or page.

**Fix.** Not tried.

**Test.** `tests/known_bugs/test_flapping_inventory.py` is expected to fail.
