# Bug 155: a late notice missed errors that had cleared and come back

**Found by** the model-run tester of the evidence.

**How it showed.** v1 had long been failing. v2 was well for three samples, and then failed alike. Its notice came ten samples
late, and it was rolled back to v1.

**Cause.** A machine remembers only its last stretch of firing.

**The fix.** Each row keeps five dated stretches. When they no longer reach a notice's date, the version is unknown.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_a_late_notice_finds_errors_that_have_since_cleared_and_come_back`.

**Cost.** 160 bytes more for each row. Its share of [the ledger](a-ledger-of-versions.md)'s cost. This path alone was not timed.
