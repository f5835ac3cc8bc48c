# Bug 2224: a hold from 0.8.0 could not be released

**Found by** a model-run tester. It came from the fix of [bug 990](bug-990-a-mistyped-selector-holds-nothing.md), and was in no release. After an upgrade, `release --select 'tags="a,b=c"'` got "there is no hold".

**Cause.** A selector's canonical text is its hold's name, and that fix changed which values are quoted.

**Fix.** A hold's name is worked out from its matchers, and the upgrade renames those that are stored.

**Test.** `tests/formats/state/test_old_selectors.py`.

**Cost.** Not measured: each order by selector formats its matchers a few more times.
