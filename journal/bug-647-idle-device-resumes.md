# Bug 647: a GPU that failed soon after its job began was never undrained

**Found by** a model-run tester, on real processes. It is of the kind of bug 533.

**Cause.** The idle GPU's series ends when a job starts, and resumes after the drain. Within `unknown_after_s` its row was still there, and was older than the
job's series, so it was no successor. The host paged `lost`. After a longer job the row had been forgotten, and all went well.

**Fix.** A host's healthy row is forgotten as it resumes, if it had stopped before a debtor of its family began and stood beside none.

**Test.** `tests/evidence/test_device_users.py::test_a_device_that_was_idle_just_before_its_fault_recovers_when_idle_again`. The next test there has the series that must not pay.

**Cost.** A walk of the series' rows for each sample, only while another of them owes. Not timed.
