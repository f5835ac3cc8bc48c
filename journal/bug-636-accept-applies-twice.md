# Bug 636: a late copy of `inventory accept` took effect a second time

**Found by** a model-run tester, on real processes. The hosts came back and were lost again, and the follower had changed. The copy, under the same key, removed them again.
With no such loss it got 400, though the first had succeeded.

**Cause.** Only the follower's memory knew that an acceptance had been carried out.

**Fix.** Before it answers, the gateway logs the outcome under the order's `Intent`, and the gate gives that to every later copy.

**Test.** `test_a_late_copy_of_an_acceptance_removes_nothing_at_a_later_follower` in `tests/discovery/test_following_files.py`.

**Cost.** One more record for each acceptance. If the gateway dies before that record, and the follower changes too, a copy counts as new. Its sender was then never answered.
