# Bug 148: one machine's clock jump moved log time

**Found by** the model-run tester of the log and storage.

**How it showed.** The leader's monotonic clock jumped 600 s. Log time went 539 s ahead, and a hold-down ended early.

**Cause.** Both of the log's times trusted the leader's monotonic clock without bound.

**Fix.** A member reads its clock every 0.1 s or sooner, so a gap of over 1 s is a pause or a fault, and counts as no
time. It also forgets its readings of the others' clocks, and events wait until it has new ones.

**Tests.** `tests/log/test_overload.py`. The case passes.

**Cost.** Steady time leaves out a leader's pauses of over 1 s, so hold-downs last that much longer. A monotonic clock
that runs fast without jumping is not caught. Nothing was timed.
