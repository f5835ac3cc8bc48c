# Bug 5094: a runbook's test passes on nothing, or is skipped

**Found by** model-run testers of 0.10.0. All three still show.

| How it shows | Cause, as far as known |
|---|---|
| `galewatch test` passes if a signal's `where` excludes the test's only series, even of an unknown host | Such a series counts as read, and is checked no further |
| A test in a subfolder that is a symbolic link is skipped in silence | `find_tests` follows no link |
| Seven of the 21 shipped runbooks are refused in a folder with the starter policy | They seem to define the starter's names in other ways |

**Open.** No fix was tried. `tests/known_bugs/test_runbook_tests_left.py` has each, with a control.
