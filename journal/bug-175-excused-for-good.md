# Bug 175: a bad deploy was excused for good

**Found by** the model-run tester of wrong actions.

**How it showed.** No rollback came when three of 100 services had unrelated alerts, when a half rolled out dependency broke
its 30 dependants, or when the deploy broke a cycle of three.

**Cause.** With alerts only failures speak, so the sample of the fleet held nothing else. And a witness was set aside as the
deploy's own victim only one step away, and only if the service failed on most of its instances.

**Fix.** As far as the failing series were never seen well, those that say nothing count as well. That also covers metrics which
exist only while there are errors. All that depends on the service, to any depth, is no witness for the fleet, a dependency or a
host. In a cycle that would have rolled back an innocent deploy, so a dependant that failed while the service was still seen well does count.

Two more of the kind: an alert that had stood for hours excused its dependants, and a resolved alert never ended an excuse.

**Tests.** `tests/replica/causes/test_alerts_as_witnesses.py`, and `test_nothing_that_a_deploy_breaks_excuses_it` on random graphs. The three cases pass.

**Cost.** One walk of a failing service's dependants, kept for 30 s or until a patch. It was not timed by itself. In a cycle, an
innocent deploy whose errors begin within one sample of its dependency's is taken for the cause.
