# Bug 478: a page that is delivered while all disks are full is not repeated (open)

**Found by** a model-run tester, by reading, and then shown on real processes by a model-run fixer: Alertmanager got no repeat in 90 s.

**Cause.** `Paging.follow_gate` first appends the record that says the page was delivered. When that fails it skips the listing, on which repeats depend.

**Fix.** Not in the product. Giving the append a `suppress(Unavailable)` of its own, which is two lines, was written too late to be checked.

**Test.** `tests/known_bugs/test_pages_on_full_disks.py` is expected to fail.
