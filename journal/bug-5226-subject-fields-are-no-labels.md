# Bug 5226: a plain event's `host`, `service` and `tenant` neither tell series apart nor meet `where`

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A tenant's load came from three hosts as JSON Lines. One host's lasting bad readings made no run, and one bad reading from each made one. A signal with `where: [host!~db-.*]` had db-1 drained. By OTLP all three were right. The manual speaks only of labels here, so this may be a gap in it. A CSV column of such a name cannot be a label.

**Cause,** by reading. `SeriesIndex._plain_variants` and `SignalRouting.copies` read only `labels`.

**State.** Open. `test_5226_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
