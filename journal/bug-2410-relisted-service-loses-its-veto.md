# Bug 2410: a service that leaves and returns loses its rollback's veto

**Found by** a model-run tester, on real processes.

**How it shows.** A person cancels a rollback. The service is missing from the inventory for 2 s, and the veto ends. If its version is scraped or its notice is sent again, and the inventory still names the old version, the cancelled rollback runs. One that is already done is issued again in the same way.

**Cause.** `Vetoes.hear` in `gate/arbiter/vetoes.py` takes any other position of the current release for a new deploy. A returning service starts a new history, and the veto does not keep its version.

**Fix.** A rollback's veto keeps its version. Once its service has left, only a deploy of another version that is dated after the veto ends it. Finished rollbacks outlast the absence too, and apply to a resent notice of the version that they undid. They are dropped at 30 days if the service is away.

A rollback from before 0.9.0 recorded no version. When its service leaves, it takes the version from its action's parameters, which are kept for an hour at least.
On real processes, 0.8.0 rolled back, the cluster was upgraded, and the service left and returned. The resent notice repeated the rollback without this, and did not with it (one run each).

**Test.** `tests/gate/orders/test_returned_services.py`.

**Limits.** A rollback from before 0.9.0 is not recognised if its service left before the upgrade, or once its action is forgotten. Nor is such a veto, if its symptom had gone when the service left. The checker still takes the returned version for a new deploy. Not timed.
