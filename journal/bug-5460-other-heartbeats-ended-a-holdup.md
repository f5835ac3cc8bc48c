# Bug 5460: healthy hosts were power-cycled when their gateway died, if other heartbeats went elsewhere

**Found by** a model-run tester of the fix of [bug 5010](bug-5010-refused-heartbeats-read-as-death.md), on real processes.

**How it showed.** Three senders each used one machine, and one machine was killed. Nine healthy hosts were power-cycled, with no page, in each of two scenes and two runs. In the first, heartbeats were of instances, and each service had some behind each sender. In the second, a prober sent another signal of the same hosts to another machine.
None was when each service had one sender, or when no condition read the prober's silence.

**Cause.** A target is held up only while *all* its gateways are overdue. But ways were kept by target alone, and an instance went by its service. So any other heartbeat of that host or service made it seem to have a gateway left.

**The fix.** Records, ways and surveys go by signal too. An instance's heartbeat names both its service and its host, and it is held up if either has lost all its gateways. That covers senders for each node, rack or zone, and for each service or namespace. Refusals still go by the service alone.

Naming each instance would be exact. But the dealer would then keep a way for each instance and gateway, put them in every seal, and walk them at each survey during a fault. Holding a service up when *any* gateway is overdue would stop a whole balanced fleet for one dead machine.

**Tests.** `test_an_instance_is_spared_though_the_rest_of_its_service_gets_in_elsewhere` and `test_a_silence_goes_by_the_gateways_of_its_own_signal`. On real processes, neither scene power-cycles a host.

**Cost.** Ways are kept once for each signal that has a `silent_for_s`, and for hosts too if it is of instances. That was not timed.

**What remains** is [bug 5462](bug-5462-instances-that-are-dealt-out-by-hash.md).
