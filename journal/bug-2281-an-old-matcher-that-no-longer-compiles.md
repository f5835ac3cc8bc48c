# Bug 2281: a matcher that 0.8.0 accepted keeps the upgraded cluster down

**Found by** a model-run tester. It is a regression, from [bug 990's fix](bug-990-a-mistyped-selector-holds-nothing.md).
0.8.0 accepts a glob in single quotes, such as `device!~'*1'` in a policy or `id=~'*1'` in a hold. After the upgrade, processes crash again and again, and the cluster does not become ready. With `'.*1'` it does.

**Cause.** `Matcher` now drops single quotes from stored matchers too. `'*1'` was a valid regex, and `*1` is not, so `compiled` raises wherever stored state is read. By reading, so it does for a receiver's `where`.

**Fix.** A single-quoted regex that does not compile without its quotes reads as it did in 0.8.0. It is refused if it is typed anew.

**Test.** `tests/test_matchers.py`.

**Cost.** None.
