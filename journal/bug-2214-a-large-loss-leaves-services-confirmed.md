# 2214. Services that are lost in a large loss are not `unconfirmed`

Found by a model-run tester, on real processes.

If Prometheus's list loses one service's job, the service is `unconfirmed`, and `keep` holds back drains of its hosts. If it loses over a quarter of the services, as it may after a restart, they all keep their last readiness and stay confirmed. So a host is drained on the strength of another instance that nobody sees any more, and which may have died.

**Cause.** `discovery/guard.py:109` returns for a held loss before line 115 marks the kept services.

**Runs.** 2 of 2 (one on 0.8.0), with a mock of the list. When only that service's job was lost, the drain was held back.

**Fix.** The function that keeps a service also marks it, whatever the source and the size of the loss. A listed service whose instances are all held back is marked too.

**Test.** `tests/discovery/test_large_losses.py`.

**Cost.** While a loss is held back, a drain of a missing service's host takes a person, under files and Kubernetes too. Not timed.
