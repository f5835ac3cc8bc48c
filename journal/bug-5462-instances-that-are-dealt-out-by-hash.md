# Bug 5462: an instance is taken for dead when its gateway dies, if its service and its host both get in elsewhere

**Found by** a model-run tester, while fixing [bug 5460](bug-5460-other-heartbeats-ended-a-holdup.md). It was shown only in one process, and it is open.

**How it shows.** Scrapers share out instances by a hash, and each sends to one machine only. When that machine dies, its instances' silence fires.

**Cause.** Gates know the gateways of each service and of each host, and not of each instance. An exact fix needs a form of the ways that is cheap for millions of instances, and forgets those that leave.

**Until it is fixed,** give each such sender several machines.

**Test.** `test_5462_an_instance_is_spared_however_instances_are_dealt_out_to_gateways`, which is expected to fail.
