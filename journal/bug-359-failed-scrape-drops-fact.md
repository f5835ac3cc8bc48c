# Bug 359: one failed scrape ended a running test's fact

**Found by** the model-run tester of runs and recoveries. Two exporters of one job on a host said `burn_in` 1 and 0. After one stale marker of the first, the
host was drained. The fix of bug 171 brought it.

**Cause.** An exporter counted as another's successor if it first spoke after that one took its value, however long the two were then heard side by side.

**Fix.** A successor must have first spoken after the old series last did. And a new exporter that could stand for several ended ones takes the place of one that said what it says.

**Tests.** A seeded test of exporters side by side, and one of a move, in `tests/evidence/test_fact_successors.py`. `failed_scrape_drops_fact` passes.

**Cost.** A move in which the old exporter is still scraped after the new one looks like two exporters. Its fact then holds, and pages `outlived`. The reverse
remains too: a second exporter whose first sample falls between the first's last sample and a failed scrape looks like a move, until the first speaks again. Not timed.
