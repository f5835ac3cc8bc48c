# Bug 635: after an upgrade, `inventory accept` removed more than was paged

**Found by** a model-run tester, on real processes. 0.7.0 paged 12 of 40 hosts. The source shrank further during the upgrade, and the command in that page removed 35.

**Cause.** An acceptance with no name passes if only one loss was ever held back, and 0.7.0's notes name none.

**Fix.** Notes of an earlier release that show a recent loss count as one more, so the acceptance needs a name.

**Test.** `test_an_acceptance_needs_a_name_if_0_7_0_may_have_paged_another_loss` in `tests/discovery/test_guard.py`.

**Cost.** If the source shrank at all in the ten minutes before an upgrade, acceptances need their name until the source is set again.
