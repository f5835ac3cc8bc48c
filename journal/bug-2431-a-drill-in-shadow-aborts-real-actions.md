# Bug 2431: a drill in shadow mode aborts the original's actions

**Found by** a model-run tester, on real processes.

**How it showed.** A backup was taken while a drain ran and a reboot awaited approval. It was recovered elsewhere, every kind was put in shadow mode as the manual allows, and the drill was resumed.
It aborted the original's drain at the real actuator, and voided the reboot, which failed once it was approved. Failed 2 of 2, and passed with another actuator.

**Cause.** `Lifecycle._adopted` takes over an unfinished action at `resume` whenever the actuator is the same, whatever the mode.

**Test.** The expected failure is in `tests/known_bugs/test_recoveries_and_moves.py`.
