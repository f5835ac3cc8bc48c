# Bug 494: a successor that began in time was not followed if it restarted too

**Found by** a model-run tester, in the fix for bugs 359 and 363.

**How it showed.** An OTLP exporter sends no stale markers, and has a new `instance` at each start. A read bad, B followed at once and read healthy, and C followed B.
The host was never undrained. A `burn_in` that passed from A to B to C held for good, even if B had been seen to end it. Both paged.

**Cause.** A gave way only to a sample that B sent after A's silence limit. If B was gone by then, C was measured against A's last word.

**Fix.** For samples, `carry_on` notes in a row that owes when a successor was last heard, and `hands_over` counts the limit from there. If the successor had a whole run,
the row is `OUTRUN` until it is heard again, and no limit applies: the successor has paid the debt, or owes it itself.
For facts, `_passed_on` gives a hold to the variant that carried it on, whichever of the family speaks next. An exporter that begins after a long gap still pays no open debt and ends no test.

**Tests.** `test_a_debt_follows_an_exporter_through_any_number_of_restarts` (seeded), `test_a_long_gap_after_a_restart_is_crossed_only_if_the_debt_was_paid_before_it`
and `test_a_running_test_follows_an_exporter_through_any_number_of_restarts`. On real processes, the tester's histories with two restarts now end in the right action.

**Cost.** One more walk of a series' rows for each sample, while another of them owes. Not timed. One flag, and no change of layout.

## A restart during a backlog

Samples older than `unknown_after_s` are dropped, so a successor that began in a longer backlog seemed to begin late. The host stayed drained, and `lost` paged.

**Fix.** A row that owes notes three dates of dropped samples (`note_backlog`): its own last, and the first and the last of new variants of its family. They carry the debt on only if
the two did not overlap. The first and the own last are a minimum and a maximum, so no order of arrival hides an overlap.

**Test.** `tests/evidence/test_backlogs.py`.

**Cost.** 24 bytes in each row of a host or a tenant. Not timed by itself. A backlog that is sent newest first may still page.
