# Bug 821: a host's errors on one version count against the next, if that is undated and the host is replaced

**Found by** the control of the test for [bug 822](bug-822-checker-forgets-a-predecessor.md).

**Cause.** A host that fired on v2 and has sent nothing since still fires when the inventory names v3. If it then leaves, its successor counts as
failing on v3, though the host itself would not have. The gate finds v3 no better, and withholds a rollback to it. The checker requires that rollback.

**Fix.** None yet.

**Test.** `tests/known_bugs/test_heirs_in_verdicts.py`, an expected failure.
