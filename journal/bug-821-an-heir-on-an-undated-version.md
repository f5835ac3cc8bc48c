# Bug 821: a host's errors on one version count against the next, if that is undated and the host is replaced

**Found by** the control of the test for [bug 822](bug-822-checker-forgets-a-predecessor.md).

**Cause.** A host that fired on v2 and has sent nothing since still fires when the inventory names v3. If it then leaves, its successor counts as
failing on v3, though the host itself would not have. The gate finds v3 no better, and withholds a rollback to it. The checker requires that rollback.

**Fix.** A verdict follows an inherited failure back through the instances that left. If it fired before the version came, it counts only if they and the successor have
had a run's worth of bad samples since, as it would for one host. If the first of them has been forgotten, the failure still counts.

**Test.** `tests/gate/deploys/test_inherited_failures.py`, which was the expected failure. `test_an_undated_version_is_blamed_for_a_host_that_failed_on_it_and_left` is its control.

**Cost.** One pass over the service's stays for each such successor. It was not timed, nor run on real processes.
