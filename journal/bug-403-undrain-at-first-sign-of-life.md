# Bug 403: a faulty host was undrained as it booted

**Found by** a model-run tester of the clients and connectors, with a real Prometheus and Alertmanager. The alert resolved while the host was off, and the undo came 2 s after the boot, before the rule could fire again.

**Cause.** `resolved_for_s` ran while the host was dead, and then one sample was enough.

**Fix.** A row notes when it last resumed. It is a sign of life only once it has reported for `resolved_for_s` since then. An outage of Prometheus is such a pause too.
A pause is a gap of over 5 s and 2.5 times the second longest of the last seven. The longest would hide a second reboot behind the first, and the shortest would make
every scrape of an HA pair a pause. Reading it off the row's trace was rejected, since merging stretches forgets where a gap was.

**Test.** `test_the_wait_for_a_resolved_alert_starts_again_when_its_host_comes_back`. An older test took two samples after a silence of 290 s for proof, and now sends throughout.

**Cost.** A row has 520 bytes, not 512. A host that comes back late in the wait can be paged as blind before its undo.
`benchmarks/fold.py` with no spikes took 185 and 61 ns an event before, and 79 and 104 after, at a load average of 70: no difference shows through the noise.
