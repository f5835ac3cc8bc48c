# Bug 5223: metrics that are mapped to one signal become one series in JSON Lines

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** `labels.signals` mapped two metrics to one signal. A host with one bad and one healthy metric read clear, and a drained one was undrained. With two tests mapped to one fact, one test's end had the host drained under the other. Nothing paged. By OTLP all three were right.

**Cause,** by reading. `SeriesReader._variant_of` counts the metric's name among the labels. For plain events `SignalRouting.copies` overwrites that name, and `SeriesIndex._plain_variants` hashes only the labels.

**Tried, and not kept.** A prototype put the metric's name among the labels of a renamed copy. It also took such lines off the native parser's path, which makes copies of its own. In one process the mixed host then fired, as it should. But a series that was firing before the change stayed behind under its old variant: after 600 healthy samples its host was still unknown, where it is clear without the change. That would strand every host that is drained on a renamed metric at an upgrade, even where only one metric is mapped.

**Other options,** by reading.

- Hand the old row to the first new variant, as `evidence/unlabelled.py` does for 0.6.0. The healthy metric may speak first, pay the bad one's debt, and have the host undrained. And upgraded gateways store events while the earlier release still folds, so the new variants would have rows before any hand-over.
- Store each event under both variants. Nothing is stranded, but the rows double, and the mixed series stays for good, with its false runs and rates.

**What a fix needs.** Gateways change the variant only once their release has taken over. The old row or fact then passes on where one metric feeds it, and waits for all of them where several do. Columns need it too: `SignalRouting.signal_for` gives both metrics the numbers of their one signal, so the name never reaches the gateway.

**State.** Open. `test_5223_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
