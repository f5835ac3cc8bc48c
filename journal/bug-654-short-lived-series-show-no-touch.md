# Bug 654: a resolved look-alike never ended on a host whose series are all short-lived

**Found by** a model-run tester, on real processes.

**Cause.** A resolved alert was believed once one of its subject's series had gone on for `resolved_for_s`. A GPU's series begins afresh with each job, so on a host that has
no other series, and only shorter jobs, none did. The drain waited, and `outlived` paged.

**Fix.** A variant that begins before another of its series has paused takes over the date since which that one has reported. A pause between two jobs still counts as one.

**Test.** `tests/evidence/facts/test_short_lived_series.py`.

**Cost.** One walk of a series' rows when a variant begins or resumes. Not timed by itself.
