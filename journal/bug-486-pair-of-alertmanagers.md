# 486. Behind a pair of Alertmanagers, an alert's end is ignored

Found by a model-run tester, on real processes. **Not yet fixed.**

With two gossiping Alertmanagers, the example's route and no fault, each alert came as firing, resolved, firing and resolved: the second peer sends what it saw 15 s before. None of four healthy hosts was undrained, and each paged that it had stopped reporting. One Alertmanager was right.

An alert that is a look-alike held for good, with no page. With three peers, one of them paused for 3 s, two late copies confirmed each other, and 7 of 16 healthy hosts were rebooted a second time.

**Cause.** A resolved that ends as it did before is ignored as a late copy, even while the firing one before it is in doubt.

**Test.** `test_486_*` in `tests/known_bugs/test_odd_answers.py`, which is expected to fail.
