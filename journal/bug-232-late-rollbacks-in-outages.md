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
