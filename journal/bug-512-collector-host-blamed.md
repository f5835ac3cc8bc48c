# Bug 512: a Collector's own host was drained for the hosts that it scrapes

**Found by** a model-run tester, after public reports of resource detection that stamps `host.name` on scraped targets.

**Cause.** `host.name` was read first, and the receiver's `service.instance.id` and `server.address` were never read for a host.

**Fix.** A resource whose `server.address` is the host part of its `service.instance.id` is a scraped target, and is read as Prometheus's `instance` would be. Other labels that name two hosts are [disputed](labels-that-disagree.md).
A series that the reader had ruled out was also stored with its plain `host` label as its host, which the gate then took for its subject. It is now stored with none.

**Test.** `tests/ingest/test_disputes.py`.

**Cost.** An agent that scrapes its own host by an address that the inventory lacks now pages, until that address is an alias. Its requests are the same as a central Collector's.
