# Bug 1000: the checker lets a group's old worker erase its new worker's vote

**Found by** one benchmark on an overloaded host, which broke P3 `SUPPORTED` once in 4,500 actions. Its record was lost. A model-run tester reproduced the alarm.
The lost run cannot be shown to have been this and not [bug 980](bug-980-a-yes-outlives-a-shared-no.md).

**Cause.** Workers that fall silent lose their groups. One that is behind joins again, and only then withdraws its votes for those groups. The gate ignores that, since it has no seat.
The checker knows no seats, and took any worker's answer for the newest of its zone's replica. The action was right.

**Fix.** A move ends both workers' sessions. So an answer replaces another worker's vote only if its session began after that vote, and after all that the voter's session read.
Otherwise the vote may stand. To make up for that, an action's backers must now all differ in zone or role.
The first fix forgot the same for noes that blame a cause, which a model-run review found.

| record, with 2 shards and 3 workers a machine | actions | votes erased by another worker, before and after | alarms, before and after |
|---|---|---|---|
| A hard storm, a reasoner that errs one time in four | 1,166 | not counted | 0, not run |
| Crews forced to change size every 12 s | 576 | 14, 0 | 0, 0 |
| The same in two zones every 16 s, and one worker slow to join | 870 | 1, 0 | 0, 0 |
| One worker of each machine paused for 6 s, four times | 1,296 | 47, 35 | 1, 0 |

The first guess, crews that change size, gave no alarm. In those two runs the gates logged what they ignored, and all 15 erasures were by workers with no seat.

**Cost.** When a patch gives a service to another group, no session ends. The checker no longer objects if the old group's yes then counts after the new group's no.
Having workers drop such withdrawals would spare that, but not the reports that are already on their way.

**Tests.** The last two in `tests/check/test_crews.py`, and `blamed_a_cause_that_only_one_zone_names` in `test_checks_can_fail.py`.
