# Bug 5225: a batch that was rejected for its site is stored, and its producer jams

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A `Producer(site="east")` began just before the site was set, while the machine that it asked first was paused or slow. The second copy got 400, so `send` raised `BatchRejected`. The first copy was then stored. Each later batch was rejected with `conflict`, and dropped. With no slow machine, the producer went on.

**Cause,** by reading. `named_site` raises before `post_events` can bar the batch's number. `Producer._store` ignores `had_other_copies` for a 400, and never gets past a `conflict`. The test has a stand-in for the gateway, so a fix in the gateway alone needs another test.

**State.** Open. `test_5225_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
