# Bug 463: a host that left kept its place for a drain that never ran

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** A host left the inventory while its drain was claimed. The target then refused or voided the call. The host kept its place in the fleet's budget for an hour, and blocked another drain.

**Cause.** `Targets.leave` records a departure for a claimed action, which may be running. Nothing took it back.

**Fix.** Such a departure is tentative, and goes when its action ends with no effect, so no `returned` page follows either. One that also stands for an earlier drain of that name stays.

**Test.** `test_a_host_that_left_keeps_no_place_for_a_drain_that_never_ran`.

**Cost.** `Departure` has one more field, with a default. Not timed.

**Not covered.** A host that leaves in mid-undrain keeps its place for the hour even if the undrain ends well, and pages if it returns. `resolve` frees it.
