# Bug 164: a target with no instances counted as recovered

**Found by** the model-run tester of wrong actions. A drain on a condition of instances emptied its host, and aborted itself or was never undone, with no page.

**Cause.** "No instance shows the symptom" was true of no instances, and an empty target was never blind.

**Fix.** A symptom that was present stays so while its target has no instance that has ever reported. An empty target is blind, so an action in force on it pages.

**Test.** `test_a_host_that_its_drain_has_emptied_has_not_recovered`. `emptied_host_is_never_undrained` passes.

**Cost.** Such a need is read again every 10 s. Not timed. The agent cannot judge an empty host, so a person undrains it.
