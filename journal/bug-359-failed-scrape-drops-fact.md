# Bug 359: one failed scrape ended a running test's fact

**Found by** the model-run tester of runs and recoveries. Two exporters of one job on a host said `burn_in` 1 and 0. After one stale marker of the first, the
host was drained. The fix of bug 171 brought it.

**Cause.** An exporter counted as another's successor if it first spoke after that one took its value, however long the two were then heard side by side.

**Fix.** A successor must have first spoken after the old series last did. And a new exporter that could stand for several ended ones takes the place of one that said what it says.

**Tests.** A seeded test of exporters side by side, and one of a move, in `tests/evidence/test_fact_successors.py`. `failed_scrape_drops_fact` passes.

**Cost.** A move in which the old exporter is still scraped after the new one looks like two exporters. Its fact then holds, and pages `outlived`.
Not timed.

## A new exporter that starts as a scrape fails

That still looked like a move. A first fix made the successor wait for `unknown_after_s`, and a longer outage of the old exporter then ended its test. Now a successor ends a look-alike only if it has itself said
what the old series holds (`test_an_exporter_that_never_said_what_a_silent_one_holds_pages_and_ends_nothing`). A move after the test's end has the same log as a second exporter beside a dead one,
so neither is acted on. The cost is that such a move pages `outlived`, and holds its host until a person ends the fact, or the host's next test does.

**What is left.** A says 1 and falls silent. Then B begins, says 1, and later 0. That is the log of an exporter that moves during a test, which must be followed. If B is another exporter with a
test of its own, A's is ended too. That history is in `tests/known_bugs/test_what_fixes_left.py`.
