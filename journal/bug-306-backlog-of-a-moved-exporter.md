# Bug 306: a second URL's backlog drained a repaired host again

**Found by** the model-run tester of clients, with a real Prometheus that wrote to two machines.

**Cause.** The exporter's new series had taken over the old one's row, so late copies of the old samples got a fresh row, and fired.

**Fix.** A series remembers the newest `ts` of the variants that were replaced, and a variant with no row opens none by a sample that is no newer.
Facts had the same mistake, and have the same fix.

**Tests.** `test_a_backlog_from_an_exporter_that_has_moved_counts_for_nothing`, and its like for facts in `tests/gate/test_recoveries.py`. The tester's script passes.

**Cost.** 8 bytes for each series and fact that has moved. Not timed.
