# Bug 1002: the next version's samples make a version that was well count as failing

A model-run tester found it, with seed 5304 of `churn` in `tests/gate/deploys/test_unanimous.py`.

**Cause.** A new instance that has had no whole run lets its predecessor speak for it. When errors flickered under the next version, its trace merged samples from both sides of the deploy.
The verdict was taken again, the healthy run could no longer be seen, and the failed predecessor spoke.

**Fix.** An instance whose trace is merged across the version's end does not count as untried.

**Test.** `test_the_next_versions_samples_do_not_make_a_version_fail`. In 4,000 such histories, the fix stops 19 verdicts from turning from well to failing, and two from doubted to failing.

**Cost.** Three verdicts of those histories no longer end as well: two are doubted, and one stays failing. None ends as well that had never been so before the fix.
