# 2213. `inventory accept` removes more than the loss that it names

Found by a model-run tester, on real processes.

Under Prometheus discovery, the job of a service `db` is missing for now, so `db` is kept for ten minutes, and `keep` blocks the drain of its only host. Meanwhile 12 hosts are really retired. The page says "12 of 40 hosts", and `inventory accept NAME` says "Removed 12 of 40 hosts". It removes `db` too, and its only host is drained.

**Cause.** `discovery/follower.py:110` patches to the bare list. The loss's words and name leave out what had already `passed` (`discovery/guard.py`, `admit`), and the patch does not.

**Runs.** 2 of 2 (one on 0.8.0), with a mock of the list. With no acceptance, `db` stayed and nothing was drained.

**Fix.** The guard works out what an acceptance leaves (`Guard.without_loss`). What was missing before stays for its ten minutes, less its instances on the removed hosts.
The bare list also gave a host under an action its new name, and no longer does.

**Test.** `tests/discovery/test_large_losses.py`.

**Cost.** Two more copies of the inventory at an acceptance. Not timed.
