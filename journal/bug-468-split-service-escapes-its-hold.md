# Bug 468: the upgrade splits a held service, and it is rolled back

**Found by** a model-run tester, on real processes.

**How it showed.** Under Prometheus discovery, 0.6.0 had one `web` for two namespaces, and it was on hold. After the upgrade `prod/web` was rolled back, while the hold on `web` was still listed.

**Cause.** With two namespaces in the inventory, neither keeps the plain id, and holds go by id. The new ids cannot be held before the upgrade. A fix that carries the hold over instead needs another test.

**Fix.** Not yet fixed.

**Test.** `test_468_a_service_that_0_6_0_merged_across_namespaces_keeps_its_id`, in `tests/known_bugs/test_upgrades_and_machines.py`, is expected to fail.
