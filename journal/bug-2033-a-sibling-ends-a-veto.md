# Bug 2033: a healthy sensor ends the veto for a hot one

**Found by** a model-run tester, on real processes.

**How it showed.** After 3 s out of the inventory, a host that a person had undrained was drained again.

**Cause.** Every variant of a returned host starts clear, and a series is dated by its healthiest variant's run.

**Fix.** A run confirms a recovery only if no other variant lacks one. A calm variant is excused if another was seen to fire and recover.

That left [bug 2240](bug-2240-a-returned-hosts-veto.md), in which the variant that fired has yet to report.

**Test.** `tests/gate/orders/test_each_persons_word.py` `-k sibling`.

**Cost.** After a return, a variant that stays between the thresholds keeps the veto. Not timed beside 0.8.0.
