# Bug 359: one failed scrape ended a running test's fact

**Found by** the model-run tester of runs and recoveries. Two exporters of one job on a host said `burn_in` 1 and 0. After one stale marker of the first, the
host was drained. The fix of bug 171 brought it.

**Cause.** An exporter counted as another's successor if it first spoke after that one took its value, however long the two were then heard side by side.

**Fix.** A successor must have first spoken after the old series last did. And a new exporter that could stand for several ended ones takes the place of one that said what it says.

**Tests.** A seeded test of exporters side by side, and one of a move, in `tests/evidence/test_fact_successors.py`. `failed_scrape_drops_fact` passes.

**Cost.** A move in which the old exporter is still scraped after the new one looks like two exporters. Its fact then holds, and pages `outlived`.
Not timed.

## A new exporter that starts as a scrape fails

That still looked like a move. Now a successor that never said what the old series holds waits until the old series has been silent for `unknown_after_s`
(`test_a_new_exporter_does_not_end_the_fact_of_one_whose_scrape_fails`). So a test that ends just as its exporter moves holds its host for that much longer.

**What is left.** A says 1 and is silent past the limit, and only then B says 0. A move after the test's end has the same log as a second exporter beside a dead one.
It is read as a move, as for samples. The other history is in `tests/known_bugs/test_what_fixes_left.py`.
