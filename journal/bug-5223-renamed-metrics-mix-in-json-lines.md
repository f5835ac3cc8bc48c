# Bug 5223: metrics that are mapped to one signal become one series in JSON Lines

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** `labels.signals` mapped two metrics to one signal. A host with one bad and one healthy metric read clear, and a drained one was undrained. With two tests mapped to one fact, one test's end had the host drained under the other. Nothing paged. By OTLP all three were right.

**Cause,** by reading. `SeriesReader._variant_of` counts the metric's name among the labels. For plain events `SignalRouting.copies` overwrites that name, and `SeriesIndex._plain_variants` hashes only the labels.

**State.** Open. `test_5223_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
