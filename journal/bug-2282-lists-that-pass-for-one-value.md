# Bug 2282: some lists still select what they were meant to exclude

**Found by** a model-run tester. [Bug 990's fix](bug-990-a-mistyped-selector-holds-nothing.md) is incomplete.
`role!~db,cache`, `role!="db","cache"`, `role!~"db"|"cache"` and `role!=db;cache` all pass `policy check`, and under each a database was rebooted. Under `role!~db|cache` it was not.
The first is what a person may type when `role!=db,cache` is refused with the advice to use `!~`.

**Cause.** `matchers.py` doubts a comma only outside a regex, a semicolon only at the end, and an inner quote only before another matcher.

**Fix.** Quoted items in a row are refused, and so is a bare comma or semicolon outside a regex's brackets and braces.

**Test.** `tests/test_matchers.py`.

**Cost.** A regex with such a comma needs quotes.
