# Bug 5622: after an upgrade, a machine that has been removed counts as away for good

**Found by** a model-run tester of the fix of [bug 5244](bug-5244-an-upgrade-knows-no-heartbeats-way.md), on real processes. It came with that fix, and it is open.

**How it shows.** Five members and a worker of 0.10.0 were stopped and upgraded, and a host died meanwhile. The worker, which had never taken a heartbeat, did not come back, and was removed with `machine remove`. The host had not been power-cycled 110 s later, in two runs of two, and `held_up` paged. When the worker came back, it was power-cycled after 35 s. In one process it still had not been after ten minutes.

**The promise.** [The manual](../docs/evidence.md#heartbeats-that-galewatch-keeps-out) holds such a host up "while any gateway is away". The fix admits that a machine which never comes back leaves the host to a person, but not that removing the machine changes nothing.

**Cause.** `await_gateways` gives every machine a `due_at`, and nothing takes it away when the machine leaves the roster. An unused gateway is forgotten only once `ways_lost_at` is cleared, and that is cleared only once no gateway is overdue. By reading, a replaced member does the same, and every later survey walks all targets.

**Until it is fixed,** act by hand on what `held_up` lists. A host that has been heard since the upgrade is not affected.

**Test.** `test_5622_a_host_that_died_in_an_upgrade_is_acted_on_once_no_machine_is_away`, which is expected to fail.
