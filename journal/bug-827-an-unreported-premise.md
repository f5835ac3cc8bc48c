# Bug 827: a recovery was judged as unknown because a `clear` premise had no reports

**Found by** the checker, on random policies. It was in no release.

**Cause.** The test for a symptom that nothing reports looked at all the premises, and not only the `firing` ones.

**Fix.** It looks at the one premise that is taken for clear.

**Test.** `tests/runbooks/test_outcomes.py::test_another_premise_that_nothing_reports_does_not_hide_a_recovery`.

**Cost.** Not measured.
