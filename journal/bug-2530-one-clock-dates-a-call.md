# Bugs 2530 and 2531: one executor's clock dated its calls and its alerts

**Found by** a model-run tester, on real processes. One wrong clock is among the faults that are allowed.

**How it showed.** `Galewatch-Expires` came from the executor's own clock (2530). With a slow clock, a webhook that honours the header turns every call away. With a fast one, it takes a call long after a stop.
An alert's `endsAt` came from there too (2531). With a slow clock, Alertmanager takes a new page for one that has ended. With a fast one, a resolve leaves the alert firing.

**Cause.** [Agreed time](agreed-time.md) covered what goes into the log, and not what leaves it.

**The same mistake elsewhere,** found by reading. The Kubernetes actuator compared the API server's timestamps with its own clock. A fast clock could call a drain done while pods were in their grace period, and cut short a throttle's or a `delete_pod`'s wait.

**Fix.** Actuators and receivers read the time in one place, `actuators/wall_time.py`, which an executor points at the agreed time.

**Tests.** `tests/executor/test_wrong_clocks.py` runs a cluster whose executors are a day slow or fast. `tests/actuators/kubernetes/test_wrong_clocks.py` has the grace period. All three cases failed without the fix.

**Cost.** One barrier every 5 s from each executor, so that a machine which was suspended learns the time again. It was not timed.

**Limits.** An executor that has not heard from a leader since it started uses its own clock. One that was suspended is behind until it hears from one. Either can misdate a page about the machine's own troubles.
