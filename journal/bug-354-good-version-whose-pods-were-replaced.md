# Bug 354: a good version was passed over once its pods had been replaced

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** v2 served well, and its pods gave way to v2 pods that were not yet ready. v3 failed, and was rolled back to v1.

**Cause.** Only the instances that were listed at the next deploy were asked, and no sample spoke of those.

**The fix.** A new instance that has shown nothing gives its place to one that it replaced, well or failing. One with no listed
version must have been started under that version. Instances that have left are kept for five minutes, which bounds this.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`: `test_successors_that_never_started_leave_the_word_to_those_they_replaced`.

**Cost.** Instances that joined under a version are read up to three times for its verdict. Not timed.
