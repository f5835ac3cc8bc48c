# Bug 231: wrong and missed rollbacks in outages

**Found by** the project's own benchmark and audit, and admitted in the manual.

## Fixed

Each wrong rollback was traced by making a worker's survey again at the commit. Most of those surveys said to wait, or named a cause.

| cause | fix | test in `tests/replica/` |
|---|---|---|
| A yes that had been cast stood when its survey came to wait again | It is taken back, and cast again with no new call | `test_a_yes_is_taken_back_while_much_*` |
| A yes was cast on a survey that was a second old, or in a storm older | The survey is made again first, and five times a second while the slot is open | `test_a_yes_is_not_cast_on_a_survey_*` |
| Witnesses that an outage had yet to reach cleared its cause | If two have just begun to fail, or a tenth of the fleet fails unexplained, a yes waits until 8 s after the errors began | `test_neighbours_that_are_still_well_*` |
| A dependency's own sample cleared it before any other dependant had reported | One is awaited, for those 8 s at most | `test_a_dependencys_own_word_*` |
| One faulty host of two excused a deploy that failed on both | More hosts must be accused than cleared | `test_faulty_hosts_excuse_no_deploy_*` |

## Scores

`python benchmarks/causes.py --rare --storm --size middling --seeds 2601-2618`, one run of each, in virtual time. "Before" has the last fix above, and those of
bugs 173 to 175. The other four were chosen from these seeds' failures, so the gain on other seeds may be smaller.

| | innocents rolled back | guilty missed | outages named by no page | rollbacks' p50 and p99 | pages for escalations |
|---|---|---|---|---|---|
| Before | 9 of 1,257 | 8 of 313 | 8 of 71 | 0.19 s, 8.9 s | 17 |
| After | 5 of 1,257 | 8 of 313 | 7 of 71 | 0.20 s, 11.0 s | 21 |

Without `--storm`, no innocent of 1,248 is rolled back, before or after, and the p99 stays 9.3 s. The guilty that are missed go from 4 to 5 of 234, and unnamed outages
from 10 to 11 of 71. Those were not traced. The next table is of the storms.

## What is left

| | count | why |
|---|---|---|
| Innocent | 2 | It was the outage's first victim. At the commit, 3 s after its errors began, every dependency and neighbour looked well |
| | 2 | Four racks' outages overlapped, and a quarter of the fleet failed. After about 8 s its hosts did not stand out from the rest |
| | 1 | The stand-in's seeded error: three calls said yes though their beliefs named a host |
| Guilty | 3 | The policy's look-alike "the old version is no better" held it back, and no replica was asked |
| | 3 | A dependency was really failing after a deploy of its own. In this harness a rollback heals nothing, so it waited to the end |
| | 2 | A dependency's noise passed for a failure. It was seen well again, and the script's errors ended before a new run was decided |
| Unnamed | 5 | Its deploys were excused by another cause that was really failing too |
| | 2 | Two racks' outages came during a dependency's, and were paged as an outage of the whole fleet |

**Holding every rollback for 8 s** was tried on seed 2612, which has both first victims. It saved them, and the median time to a rollback there was 3.05 s, against 0.2 s
over all seeds without it. It was not kept. It delays every bad deploy whose guilt is already knowable, and it only fits this benchmark's spread of 6 s: an outage that spreads more
slowly has the same first victim, whose log is that of a bad deploy. Such a rollback raises no page of its own, until `no better` a minute later.

## 0.8.0: wait only where something spreads

Two rules were proposed beside a wait for all, which stays rejected: drop a yes that the replica's own survey contradicts, and page where much fails with no cause.
I expected those two to save most of the innocents. On 18 new seeds they saved none. So I made each wrong rollback's survey again at its commit. In four of the five,
8 to 17% of the sampled fleet was failing with no deploy, and the survey waited for that only while it was *unexplained*. In a second outage it seldom is.

`python benchmarks/causes.py --rare --storm --size middling`, one run of each, in virtual time. Each row adds to the one above, unless it says otherwise. First, seeds 8101 to 8118, on which the rules were chosen:

| rules | innocents of 935 | guilty missed of 358 | median, s | escalations |
|---|---|---|---|---|
| 0.7.0 | 5 | 8 | 0.19 | 14 |
| A: a yes against the replica's own survey is not cast | 5 | 8 | 0.19 | 14 |
| B: hold for as long as a tenth of the fleet fails unexplained | 5 | 11 | 0.19 | 25 |
| C: wait 8 s if a fiftieth of the fleet began to fail in the last 8 s | 1 | 12 | 0.66 | 25 |
| D: also take two failing dependants of thirty for a spread. No gain, and dropped | 1 | 11 | 0.84 | 26 |
| E: as C, but only if one of the service's own witnesses fails | 2 | 11 | 0.20 | 24 |

Then seeds 8201 to 8236, which were fresh for E. They showed what B costs, so the last two rows were tried on them too, and the choice between those is not on fresh seeds.

| rules | innocents of 2,254 | guilty missed of 622 | median, s | p99 of those taken, s | escalations |
|---|---|---|---|---|---|
| 0.7.0 | 19 | 18 | 0.20 | 11.8 | 20 |
| E | 7 | 24 | 0.55 | 28.6 | 54 |
| E without B | 10 | 19 | 0.51 | 11.8 | 21 |
| **E, with B only while one of the service's hosts or dependencies is not cleared** | **8** | **20** | **0.50** | **11.8** | **37** |

**Cost.** The median rose by 0.3 s there, which is more than the 0.2 s that a fix was allowed. These runs have six outages in 100 s, with a storm and slow spreads, so nearly half of
all rollbacks were already waiting, and the median sits on that edge. With the same outages but no storm and no rare shapes (seeds 8301 to 8312, rule E), it is 0.18 s before and after, with 1 innocent of 363 and 5 guilty of 222 in both.
With no outage, no rule here applies.

Rule A gained nothing with the stand-in, whose errors are independent. It is kept for a real model, whose errors are not: one that ignores a failing dependency rolled back all 8 of 8 innocents in the test, and now pages for them.

**Tests.** The three after `test_a_vote_waits_for_a_quiet_dependency_*` in `tests/replica/causes/test_causes.py`. The first victim of an outage that shows nowhere else is a limit in the manual.
