# Bug 2015: an aborted command's work went on

**Found by** model-run testers. An undrain ran while its aborted drain's tool was finishing a step, so the host ended drained. A step under `timeout` outlived a stop.

**Cause.** The runner reported the end when the first process exited, and signalled only that process's group.

**Fix.** `runner/sessions.py` signals every group in the command's session, and in sessions that its processes have started. The attempt is `running` until none of them is left.
A cgroup would also catch a daemon that has left both, but needs rights that a runner often lacks.

**Test.** `tests/runner/test_aborts.py`, with the tool run plainly and under `exec`, `timeout` and `setsid`.

**Cost.** While any abort lasts, one thread lists the host's processes ten times a second. A process that the runner may not signal keeps its action running until it ends.
