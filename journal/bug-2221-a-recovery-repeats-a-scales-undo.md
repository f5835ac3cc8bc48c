# Bug 2221: after a recovery, a scale was undone twice

**Found by** a model-run tester, on a real control plane. A Deployment went from 4 to 7 and back. After a recovery from a backup in between, it went to 1.

**Cause.** Nothing on the object said that the step had been taken back, and an undo subtracted its `by` whatever its action had added.

**Fix.** The object keeps each kind's last step. An undo takes back what is left of that and notes so, and tending reports it.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`: `test_a_scale_whose_undo_the_log_has_lost_counts_as_undone`, and the two before it.

**Cost.** One more list each time that a scale in force is tended. Not timed.
