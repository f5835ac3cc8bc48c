# Tracing the checker's disagreements

**Problem.** About one random life in forty had a disagreement between the gate and the checker. Nine had not been traced, two were not settled, and any might be a wrong action.
Each life was kept as a record, so that two checkers could judge the same bytes. Its target's samples, orders and decisions were printed beside the checker's states, and the cause was then cut down to a story or read off the gate's state.

## The gate was wrong

| Life | Bug | Cause |
|---|---|---|
| 129 `incidents retries mixed` | 3840, mended | A wrong undo. Under `silent_for_s`, samples that were 100 s old ended a silence |
| 109 `incidents retries mixed` | 3841, mended | A miss with no page. A unit had no series of its guard, and another unit's was firing |
| 174 `incidents retries mixed`, 410 `teams items instances`, 109 `mixed` | 3249, known | An item that a budget blocks keeps the turn |
| 420 `teams items instances` | Like 3251, known | A replaced instance's successors had no whole run, and the outcome was `unknown` |
| 119 `bare shadows teams unions` | 3565, which is 3360 | A drained host was rebooted, its failing service was relabelled, and a deploy reset the errors. The gate took the patch for a departure, and kept the reboot's place |
| 115 `mixed` | 3843, open | A version whose only sample was a latency was passed over, once six more had pushed that sample out. Leaving out events in ever smaller runs cut 190 s of its life down to 19 events |
| 102 `mixed` | 3842, open | A version ran for 3.5 s, and its successor's notice came 52 s late. The gate paged `deploy cannot tell`, where the checker requires the rollback. It was not traced further |

The first guess for 3565 was that two hosts kept their places. The gate's state showed one, and a story with no drain freed it whatever the patch. With the drain, the relabelling alone decides.

## The checker was wrong

Each change allows the gate something that the checker had refused. `tests/check/test_false_alarms.py` has a story or a record for each, but for the last two.

| Life | What the checker had wrong | Now |
|---|---|---|
| 19 `backlogs labels pools waits` (3564), 1 `incidents retries mixed` | A clear series that lapses between two late samples is forgotten with its lag, but only if the gate looks in between. The checker followed one history, and so was 6 s late in one life and 5 s early in the other | It follows each history that a lapse allows. An action is allowed once any has stopped waiting, and required once all have |
| 306 `retries ladders mixed` | A pattern's window counts lines that were too old to be samples themselves. That is the true count | Either count will do |
| 159 `bare pools readers waits` (3561) | A place that may have been free became surely taken when its host left | The doubt stays |
| 276 `teams` (3562) | An undo needed a run after a notice that may only have been a repeat | It needs one after the last sure deploy |
| 138 `items readers redundant waits` (3563) | One unit's dismissal makes the others wait | The others count as dismissed |
| 125 `incidents retries mixed` | Votes dismissed a blocked need, and later votes hid that | The tally counts at each no, and not only at the end |
| 303 `retries ladders mixed` (3363) | A shadow that others' shadows had blocked was required again after a doubt | Not within that episode |
| 47 `mixed` | A veto that may never have been cast became sure when a later recovery was retracted | The doubt stays |
| 657 of all options (3567) | An approval expired by a time that was set later | Only by the first time |
| 17 of `scraped` (3718) | An undo's healthy run was looked for only in series that may fire | In any |
| A run on real processes | A rollback in shadow reads the past as if its own shadows had run, so the next deploy's errors are a look-alike | Allowed after a shadow on that service |
| 693 of all options (3568) | A wait for approval of 0.4 s had to raise its incident again | Only a wait of a second. `test_incident_pages.py` has both sides |
| 68 `mixed` | The escalated undo of a shadow had to page | Not while its action's kind is in shadow |

3362 and 3364 keep their expected failures. The first needs the checker to free places only at a round's end, which would move the start of most needs.

## Leniencies that were narrowed

| Passed before | Now |
|---|---|
| An approval after its expiry, if the mode had been set again (3722) | It is due by the time that held when its wait began |
| A long wait in an incident with no page, if the mode left `approve` for a moment (3722) | The wait must have ended, or the action have been claimed |
| With no reads of an incident, its page counted for any service with a host in its rack (3722) | Not if the service surely failed in another rack as the action committed |
| A run across an exporter's move counted for every condition on its signal, if its samples were bad for any | Only for those that they meet |

The last came from a model-run review of the change that dates such a run by its fewest samples, by a reviewer who had not written it. That change is sound: it is the rule for one address, and a run that began before the last action ended is still caught.
One gap remains there. The bad samples of several old addresses are pooled, so two exporters that each sent one can pass for two samples of one run.

## Modes by selector, and steps after a shadow

The checker was taught these from the written rules and the manual, and not from the gate's source. `tests/check/test_modes.py` has a wrong record beside each right one.
An earlier step's shadow may or may not count if a real step's episode may have ended, so either state is then allowed. A real step whose successor is in shadow now owes `no better`. A shadow's next step is allowed, but not required.
Of 55 random lives with the option `modes`, one disagreed. The checker took a step after a shadow for a cause that holds an undo up, and no longer does.

## Counts

165 lives were judged by both checkers: 17 that were picked for disagreeing or are their near twins, and 148 from the first seeds of `mixed`. The gate was that of commit 7efb93b6. The other 250 seeds of `mixed` were not run.

| | Cases | Required actions | Lives that disagree | Violations |
|---|---|---|---|---|
| Before | 824,832 | 2,291 | 22 | 51 |
| After | 824,827 | 2,292 | 10 | 20 |

All ten are in the first table, or are seed 129 again. Two lives have one required action fewer, and one has three more. Three lives also differed between layouts, which fits bug 3720, and none of those seeds does since that was mended.

None of this file's changes has had a review by anyone but its author.
