# Bug 645: behind an HA pair, a repaired host whose exporter had moved stayed drained

**Found by** a model-run tester, on real processes. It was a regression, from the fix of bug 363.

**Cause.** A row that follows a move keeps its date of birth. When the first server scraped the new address, its row seemed to have stood beside the
other server's row at the old address for hours. The family was then taken to have two exporters, and the second server's debt could never be paid.

**Fix.** Two rows count as side by side only since their series' last move. Comparing only rows of one server would have missed two exporters that different shards scrape.

**Test.** `tests/evidence/facts/test_second_exporters.py::test_the_servers_of_an_ha_pair_follow_a_move_one_after_the_other`.

**Cost.** A host on which some series of the signal moves more often than `unknown_after_s` does not show its second exporters. Any other host does.
