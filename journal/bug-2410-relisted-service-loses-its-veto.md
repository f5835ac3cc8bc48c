# Bug 2410: a service that leaves and returns loses its rollback's veto (open)

**Found by** a model-run tester, on real processes.

**How it shows.** A person cancels a rollback. The service is missing from the inventory for 2 s, and the veto ends. If its version is scraped or its notice is sent again, and the inventory still names the old version, the cancelled rollback runs. One that is already done is issued again in the same way.

**Cause.** `Vetoes.hear` in `gate/arbiter/vetoes.py` takes any other position of the current release for a new deploy. A returning service starts a new history, and the veto does not keep its version.

**Fix.** A rollback's veto keeps its version. Once its service has left, only a deploy of another version that is dated after the veto ends it. Finished rollbacks outlast the absence too, and apply to a resent notice of the version that they undid. They are dropped at 30 days if the service is away.

**Test.** `tests/gate/orders/test_returned_services.py`.

**Limits.** A rollback from before 0.9.0 has no version, so it is not recognised. Nor is such a veto, if its symptom had gone when the service left. The checker still takes the returned version for a new deploy. Not timed.
