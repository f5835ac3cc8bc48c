# Bug 185: Galewatch's own Node label kept a repaired node drained

**Found by** the model-run tester of users' reports.

**How it showed.** A scraper copied the Node's labels to its series. The drain's label ended the firing series, and nothing took its place.

**Cause.** `galewatch_io_attempt` counted as a label that tells series apart, like a disk's.

**Fix.** The actuator's two labels, under any prefix, count as the scraper's. The new series is of the old one's family, and takes its place.

**Tests.** `test_the_actuators_label_leaves_a_series_in_its_family` in `tests/ingest/test_nearest_label.py`. The case passes.

**Cost.** None that could be measured: see [bug 162](bug-162-sender-outranks-series.md).
