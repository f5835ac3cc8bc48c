# 416. Members whose snapshots were older than a worker refused it, so a lost stop went unnoticed

Found by a model-run tester. **Fixed, by undoing part of the fix of [236](bug-236-admitted-leaks.md).**

**How it showed.** Snapshots of the five were taken, a worker was added, a service was rolled back and the agent was stopped. When the snapshots
were put back, the stop was gone and the rollback ran again, with no page, although the worker had seen it all.

**Cause.** The members had forgotten the worker, and since the fix of 236 they refused a worker that no list named. Its lookout never reached the log.

**Fix.** Such a worker is taken at its word again, as in 0.6.0. The other members are still asked for its address first.

**Rejected, on reading.** The lookout could call with no instance, as the command line does, which needs no dial back. Then a copy of a *listed*
worker, holding a sighting from a copy of the cluster, could stop the original.

**Test.** `test_a_worker_that_nobody_lists_is_heard_since_snapshots_may_be_older_than_it` in `tests/wire/test_identity.py`.

**Cost.** A copy of a worker that nobody lists is admitted. That is 236, whose expected failure covers workers again. Not timed.
