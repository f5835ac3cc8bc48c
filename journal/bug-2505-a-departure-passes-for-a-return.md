# Bug 2505: a failing instance's departure passed for its host's return from a reboot

**Found by** a model-run tester, on real processes, while trying the fix of [bug 2330](bug-2330-a-dead-host-is-undrained.md).

**How it showed.** A drained host was rebooted for a pod's errors, and stayed down. That pod was deleted before its healthy neighbour, the host cooled, and it was undrained.
So it was with a lone pod, if the reboot had a parameter from a label. Each failed in two runs of two, and on 0.8.0. With no deletion the host stayed drained.

**Promise.** docs/policy.md: the undo pages, unless an instance reported after the reboot.

**Cause.** The reboot holds the undo up only while it is in force, which ended once no listed series fired. The neighbour's samples from before the reboot were enough for that, as was an item's departure.

**Fix.** On a drained host it stays in force until the remaining instances have had a healthy run, or one was heard late enough by bug 2330's rule (`Aftercare._may_be_down`).
The checker now allows that wait. It forbids the undo only once all instances have left.

**Test.** `test_the_failing_instances_departure_does_not_show_that_its_host_came_back`. In both scenes the host then stayed drained. If the neighbour reported again, it was undrained in 3 s.

**Cost.** Such a reboot keeps its place in its budget meanwhile, and the undo pages. Not timed at scale.

**Left,** by reading: a host that is drained only after the failing instance has gone has no reboot in force by then.
