# Bug 464: notices of unknown services pushed out the fact of a host that was about to join

**Found by** a model-run review of [the admitted failures](admitted-failures.md), in process. It was not run on real programs.

**How it showed.** A host's `burn_in` came before it joined the inventory. Then came notices of 20,000 services that the inventory does not list. The host joined with no fact, so it could be drained under test.

**Cause.** All signals shared one waiting room.

**Fix.** Each signal has its own.

**What is left.** The same fact about 20,000 other unlisted hosts still pushes it out, with no page. That limit is stated.

**Test.** `test_notices_of_unknown_services_push_out_no_fact_of_a_host_that_is_about_to_join`.

**Cost.** The bound on memory is multiplied by the number of signals that are facts or deploys.
