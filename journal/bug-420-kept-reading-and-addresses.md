# Bug 420: a kept reading missed that a service had begun to list addresses

**Found by** a model-run tester of the clients and connectors, by reading. It was shown in process only: an unlisted address went on passing for the listed pod on its host.

**Cause.** The reading rests on whether the service lists addresses, and the directory did not count that as a change of the service.

**Fix.** It does now.

**Test.** `test_a_kept_reading_notices_that_its_service_has_begun_to_list_addresses`.

**Cost.** That service's series are read again, once. Not timed.
