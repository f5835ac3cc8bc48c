# 217. Renewing in mid-rotation shuts a machine out

Found by a model-run tester of the operator's tools. `renew` said to restart in turn, and the first machine never came back.

**Cause.** Renewing keeps only the newer authority, which machines that have yet to restart do not trust.

**Fix.** `renew` is refused during a rotation, which issues fresh certificates anyway. If a certificate has expired the rotation cannot go on, so then it
renews, says to restart all together, and says that the old token still works.

**Test.** `tests/operations/test_secrets.py`. The script passes.

**Cost.** None in formats. Not timed.
