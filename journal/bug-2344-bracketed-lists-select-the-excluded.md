# Bug 2344: lists in brackets or with spaces select what they exclude

**Found by** a model-run tester, on real processes. It is open.

**How it showed.** `role!~[db,cache]`, `role!~{db,cache}`, `role!~["db","cache"]`, `role!~("db"|"cache")`, `role!=["db"]`, `role!~db | cache` and `role!=db cache` all pass `policy check`, and under each a database was rebooted. So the fix of bug 2282 is incomplete.

**Cause.** `matchers.py` doubts no comma inside a regex's brackets or braces, and no inner quote or space in a bare value.

**Test.** `tests/known_bugs/test_gaps_in_edits_and_ladders.py`.
