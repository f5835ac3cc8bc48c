# Bug 166: a fact under the alias of a host that had yet to join was lost

**Found by** the model-run tester of evidence. The host was drained under test.

**Cause.** The fact waited under the name that was sent, and was looked for under the host's id alone.

**Fix.** It is looked for under each of the host's aliases too, and replicas accept such an event as a belief's source. A service's short name is not tried,
since it may be another namespace's. Nor is an alias that has a port, which the gateway strips from an unknown name.

**Test.** `test_a_fact_under_an_alias_waits_for_its_host`. `early_fact_under_alias_is_lost` passes.

**Cost.** A look-up for each alias of a host that joins. Not timed.
