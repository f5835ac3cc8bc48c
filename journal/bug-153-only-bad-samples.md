# Bug 153: a version whose only samples were bad counted as good

**Found by** the model-run trial of instances.

**How it showed.** v2 lived for two scrapes, both bad. The rollback of v3 went to it.

**Cause.** A version was good unless something showed otherwise, and two samples make no run.

**The fix.** An instance is well on a version only if it had a sample there that was not bad. Otherwise the version is unknown,
and `deploy cannot tell` pages.

**Tests.** In `tests/gate/deploys/test_versions.py`:
`test_a_version_whose_few_samples_were_all_bad_is_not_gone_back_to_and_a_person_is_told`.

**Cost.** A page in place of a rollback. Not timed.
