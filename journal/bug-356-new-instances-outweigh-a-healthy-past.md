# Bug 356: new instances put a healthy version in doubt

**Found by** a model-run tester of the verdicts on versions.

**How it showed.** Pods with no listed version sent one bad sample before their notice, or a service was scaled up just before a
deploy. The failing deploy was only paged.

**Cause.** The new instances were most of those asked, and their doubt outweighed all that the version had shown.

**The fix.** That of bug 354. Also, if all the others were well, an instance that was listed for less than a run of samples is not
waited for. The seeded histories 0 to 999 end as before: none wrong or silent, and 19 paged with lags to 120 s.

**Tests.** In `tests/gate/deploys/test_version_cohorts.py`: the two that have `cast_no_doubt` in their names.

**Cost.** As for bug 354.
