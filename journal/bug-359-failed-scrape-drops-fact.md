# Bug 359: one failed scrape ended a running test's fact

**Found by** the model-run tester of runs and recoveries. Two exporters of one job on a host said `burn_in` 1 and 0. After one stale marker of the first, the
host was drained. The fix of bug 171 brought it.

**Cause.** An exporter counted as another's successor if it first spoke after that one took its value, however long the two were then heard side by side.

**Fix.** A successor must have first spoken after the old series last did. And a new exporter that could stand for several ended ones takes the place of one that said what it says.

**Tests.** A seeded test of exporters side by side, and one of a move, in `tests/evidence/facts/test_fact_successors.py`. `failed_scrape_drops_fact` passes.

**Cost.** A move in which the old exporter is still scraped after the new one looks like two exporters. Its fact then holds, and pages `outlived`.
Not timed.

## A new exporter that starts as a scrape fails

That still looked like a move. A first fix made the successor wait for `unknown_after_s`, and a longer outage of the old exporter then ended its test. Now a successor ends a look-alike only if it has itself said
what the old series holds (`test_an_exporter_that_never_said_what_a_silent_one_holds_pages_and_ends_nothing`). A move after the test's end has the same log as a second exporter beside a dead one,
so neither is acted on. The cost is that such a move pages `outlived`, and holds its host until a person ends the fact, or the host's next test does.

## A new exporter with a test of its own

A said 1 and fell silent. Minutes later B began, said 1 and then 0, and A's test was ended too. The evidence could not tell, and the agent acted.

**Fix.** `Fact.is_carried_on`: B must say A's value within `unknown_after_s` of A's last statement. And A must be seen to stop: it has a stale marker, or it used to repeat itself.
Two senders that each post only a test's start and end no longer end each other's.

**Test.** `test_a_running_test_passes_only_to_an_exporter_that_takes_it_up_as_the_old_one_stops`. `fact_outlives_moved_exporter` still ends in a drain.

**Cost.** An exporter that takes longer to move during a test pages `outlived`, and the host's next test no longer ends that. None in formats.

**Not taken.** To let no successor end a value that holds would leave every plain move during a test to a person, which T16 and bug 171 rule out.

## A new exporter beside one that is still a target

B began a test of its own within the silence limit of A's death, and ended A's. Facts now ask [the same table as samples](one-table-for-succession.md), which reads A's `up`.
The test is `tests/evidence/test_exporters.py`. With no `up`, this is exactly the log of a move, which must be followed.
