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

**What is left.** An exporter restarts during a backlog that is longer than `unknown_after_s`. Samples older than that are dropped, so the successor seems to begin late.
The host stays drained and `lost` pages, until the old samples are retracted. 0.6.0 undrained it. The expected failure is `test_494_*` in `tests/known_bugs/test_what_fixes_left.py`.

The log holds the answer, and no fix was tried. To let dropped samples carry a debt on is not enough: they must also mark a second exporter `APART`, in whatever order
the backlog comes, or it would pay for one that died beside it. That needs the dates of both, and a dropped sample has no row.
