# Bug 2431: a drill in shadow mode aborts the original's actions

**Found by** a model-run tester, on real processes.

**How it showed.** A backup was taken while a drain ran and a reboot awaited approval. It was recovered elsewhere, every kind was put in shadow mode as the manual allows, and the drill was resumed.
It aborted the original's drain at the real actuator, and voided the reboot, which failed once it was approved. Failed 2 of 2, and passed with another actuator.

**Cause.** `Lifecycle._adopted` takes over an unfinished action at `resume` whenever the actuator is the same, whatever the mode.

**Fix.** An action whose kind is in shadow stays `unknown`, until it is resolved or the kind leaves shadow. And in any mode, [executors leave the actuator alone](bug-2445-a-drill-stopped-its-original.md) while the original answers. A drill in `approve` that cannot reach its original still takes its actions over, as a real recovery must.

**Test.** `tests/executor/test_drills.py`.
