# Bug 822: the checker clears an undated version of the errors of a host that has left

**Found by** the simulator: `changes` seed 15000191 broke `ONLY_LOOK_ALIKES` at `b212c1f3`. The gate was right.

**Cause.** On a version that only the inventory told of, the checker takes a host with none but healthy samples to be well. It did so even for the
successor of a host that had failed on that very version, which the manual counts as failing until it has three samples.

**Fix.** The rule now follows a place back through its predecessors. In such a history the checker had required a wrong rollback, and now forbids it.

**Test.** `test_an_undated_version_is_blamed_for_a_host_that_failed_on_it_and_left`.

**Cost.** None that can be measured: it runs only for undated versions.
