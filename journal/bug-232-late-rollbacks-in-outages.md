# Bug 232: late rollbacks in outages, and after the cluster was down

**Found by** the project's own benchmark and audit, and admitted in the manual.

## Slots were escalated for the time that the cluster was down (fixed)

After a gap of over 5 s between leaders, an open slot has 10 s more. The clock has one more field, with a default.
Test: `test_a_slot_is_not_escalated_for_the_time_that_the_cluster_was_down`.

`galewatch chaos DIR --seed 2701 --scale 0.05 --duration 90 --fault "kill all"` killed all five twice, and missed or escalated none of 93 required actions
(one run, load average about 80). The audit's five missed actions were at a larger size, and were not traced.

## A rollback waits for a quiet dependency (no fix is possible)

Take a dependency that is scraped every 30 s and has no other dependant that fails, and a service that begins to fail just after a scrape. Either the
dependency has failed, or the deploy is bad. The two logs are the same until the next scrape, and the right actions are opposite. So whatever acts sooner
is wrong in one of them.

What can be done in 15 s is done: the slot closes as `escalated` after 13 s, and pages. The rollback follows the sample, and does not come if the dependency has failed.
`test_a_person_is_paged_within_15_s_while_only_a_dependencys_next_sample_can_tell` runs both histories. It replaces an expected failure that
asked for the rollback before that sample.

## Two ways to stop waiting

The proof has no other dependant. I hoped that several well ones could stand in for the dependency's sample. `experiments/undecidable_deploys/slow_scrape.py` tries that, and a plain deadline, on one worker's surveys.
It has its own scenes, with a dependency that is scraped every 30 s. An outage strikes each other dependant with a chance drawn from 5 to 90%. A cell has the innocents rolled back in 40 outages, and the late rollbacks of 40 bad deploys.

| rule | no other dependant | 4 | 12 |
|---|---|---|---|
| **Wait for the sample** | 0, 25 | 0, 23 | 0, 22 |
| Give up 12 s after the third bad sample | 25, 1 | 4, 1 | 4, 0 |
| The same, only if three dependants are well | 0, 25 | 4, 1 | 4, 0 |

Well dependants make the guess much better, but one outage in ten still gets a wrong action. A late rollback has paged by 13 s, and a person can order it at once. So the wait stays, and so does
the expected failure, `test_232_*` in `tests/known_bugs/test_no_full_fix.py`.
