# Bug 2330: a host that never came back from its reboot was undrained

**Found by** a model-run tester, on real processes, in two runs of two.

**How it showed.** A host was drained for heat, and then power-cycled for its instances' errors. It stayed down, so its instances fell silent and it cooled. It was undrained after `unknown_after_s`.

**Cause.** The fix of [2302](bug-2302-emptied-host-is-never-undrained.md) took any silence of instances for the drain's doing.

**Fix.** The drain explains the silence of instances that are still listed only if it came after the other action, and one of them reported after that action too. To wait only for `settles_s` would have undrained the dead host later.

**Test.** `tests/runbooks/test_undos_and_retries.py -k comes_back`.

**Cost.** If a drained host is rebooted and its listed instances stay stopped, the undrain pages, until a person resolves the reboot. Not timed.

## Instances that leave the inventory

A dead host's pods are deleted in the end. That too passed for the drain's doing, since the evidence forgets an instance that leaves.

**Fix.** The need keeps the date of its departed instances' last sample. They explain nothing unless that is after the reboot and the drain came later, or it is after the reboot's `settles_s`.
The host's own samples are no proof, as they may come from a sensor outside it.

**Tests.** `test_instances_that_leave_do_not_show_that_their_host_came_back`, and `tests/check/test_absences.py` for the checker.

**Cost.** If a rebooted host's instances all leave before they report again, its undrain pages until a person resolves the reboot, even if the host is back.
