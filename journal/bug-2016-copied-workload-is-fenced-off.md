# Bug 2016: a copy of a workload was fenced off by its original's mark

**Found by** a model-run tester, on a real control plane. The copy's first rollback was refused, and the cluster stopped with a false page of a lost action.

**Cause.** Fences rise per target, but a mark did not say which object it was written on.

**Fix.** Each mark comes with a hash of its object's path, and a copy's labels are ignored. A UID would not do: an object restored from a backup must keep its fence. A workload with an older release's mark is a copy if it is younger than that mark.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`: `test_a_copy_of_a_workload_is_not_fenced_off_by_its_originals_mark`.

**Cost.** One label, and no further request.
