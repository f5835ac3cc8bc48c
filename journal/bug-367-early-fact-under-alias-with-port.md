# Bug 367: an early fact under an alias with a port was lost

**Found by** the model-run tester of runs and recoveries. The host joined two seconds later, and was drained under test.

**Cause.** The gateway drops the port of a name that it does not know, and the fact was looked for under each alias as written.

**Fix.** It is also looked for under the host's id and aliases without their ports. It stays in the waiting room, since hosts may share an address, and the evidence does not say which was meant.

**Test.** `test_an_early_fact_reaches_each_host_whose_name_is_its_own_with_a_port`. `early_fact_under_alias_with_port` passes.

**Cost.** Hosts that differ only by port, and join within 15 minutes of such a fact, are all held by it. Not timed.
