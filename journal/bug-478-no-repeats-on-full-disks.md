# Bug 478: a page that is delivered while all disks are full was not repeated

**Found by** a model-run tester, by reading, and then shown on real processes by a model-run fixer: Alertmanager got no repeat in 90 s.

**Cause.** `Paging.follow_gate` first appends the record that says the page was delivered. When that failed it skipped the listing, on which repeats depend.

**Fix.** The listing follows whether or not the append did.

**Test.** `tests/executor/test_pages_on_full_disks.py`.

**Cost.** One listing a second for each machine with such a page, until there is room.
