# Bug 2273: backdated samples never counted

**Found by** a model-run tester. A query of samples that were dated three minutes back stayed unknown.

**Cause.** The exporter's dates were older than `unknown_after_s`.

**Fix.** `ingest/backdated.py` dates such a series by its arrival, once the asker has seen its date move on. At first a member kept that memory while others asked. The seeded test then counted one sample twice, once under each date, so it is now forgotten when the turn passes.

**Test.** `tests/runbooks/test_query_shapes.py`.

**Cost.** The asker remembers each series' last date, and a takeover may lose a reading. As in 0.8.0, a rollback takes such errors to be as recent as their arrival. CPU was not timed.
