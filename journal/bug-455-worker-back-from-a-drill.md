# Bug 455: a worker that came back from a restore drill stopped all actions

**Found by** a model-run tester. A regression from the fix of [109](bug-109-machine-snapshots.md), never released.

**How it showed.** A worker was removed, served in a drill, and was added again with a new bundle and its old data folder. The original began a generation, and paged that its log had lost entries.

**Cause.** Its sighting was of the drill's later generation, under the same cluster's id.

**Fix.** It keeps one sighting for each recovery that its bundles have come from. Snapshots that are put back leave its bundle alone, so they are still noticed.

**What is left.** A drill on a plain copy, with no `recover`, has the original's bundles. Wipe a worker that has served in one, or it stops the original until a person resumes. That was not run, and has no test.

**Test.** `test_a_worker_that_was_lent_to_a_drill_holds_the_original_only_to_what_it_saw_there`.

**Cost.** A file of a few bytes for each recovery.
