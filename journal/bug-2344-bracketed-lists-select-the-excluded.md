# Bug 2344: lists in brackets or with spaces select what they exclude

**Found by** a model-run tester, on real processes.

**How it showed.** `role!~[db,cache]`, `role!~{db,cache}`, `role!~["db","cache"]`, `role!~("db"|"cache")`, `role!=["db"]`, `role!~db | cache` and `role!=db cache` all pass `policy check`, and under each a database was rebooted. So the fix of bug 2282 is incomplete.

**Cause.** `matchers.py` doubts no comma inside a regex's brackets or braces, and no inner quote or space in a bare value.

**Fix.** A bare value is refused if it is a list in brackets or braces, has a quote or a space beside a `|`, or has a space after `!=`.

**Test.** `test_a_list_is_refused_or_spares_what_it_names` in `tests/test_matchers.py`.

**Cost.** `os!=Windows Server` now needs quotes. Stored selectors are read as before.
