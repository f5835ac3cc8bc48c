# Bug 353: a silent version was judged by the samples of the one before

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** Listed instances got v2 in place, and sent nothing on it. A hotfix 310 s later failed, and was rolled back to
v2.

**Cause.** An instance keeps its row when it changes version. The ledger forgot the date of that change after five minutes, and
v1's last stretch then spoke for v2.

**The fix.** The ledger keeps that date for as long as the instance keeps the version. It is not known for a change made under
0.6.0.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`: `test_instances_that_pass_to_a_version_in_place_bring_no_samples_along`.

**Cost.** One number for each such instance. Not timed.
