# Teaching the checker the rules of 0.10.0

Bugs 2751, 2753, 2439, 237 and 2122. All of this is model-run.

**The problem.** 0.10.0 replaces many guesses with rules, and the checker still held the gate to the guesses. It also disagreed with the gate on five random histories, and knew only plain events.
So nothing independent judged the input behind most of the wrong answers: scrapes, stale markers, `up`, alerts and backlogs.

**The method.** The checker was taught from written rules, while others changed the gate. The two then met on random histories, and each disagreement was traced before either side changed.

## The disputed histories

Seeds shift with the code, so these were traced at `7a7ddac6`, and each is pinned by a script. Unless the table says otherwise, that is in `tests/check/test_disputed_histories.py`, and failed before its fix.

| History | What happened | Who was wrong |
|---|---|---|
| 5005 `rivals items undos` | One item recovered during its action, so the gate aborted it, with the outcome `unknown` | The checker asked only about the whole target |
| 5030 `rivals holds items labels` | Four replicas said no while a hold-down blocked the need. The dismissal came 0.2 s before the checker's need began, and listed no votes | The checker. The gate's reason, "0 to 0", was false too, and was reworded |
| 9 `items instances` | The old version's only sample on its old host was bad. The new host came 1.9 s before the notice, so its healthy sample may be of the new version | The checker let that host vouch for the old version |
| 35 `rivals` | A healthy instance left just after a reboot. The gate then kept the reboot in force and the host drained, though other instances reported for minutes | **The gate.** The earlier guess, an edit of the policy, was wrong: the edit came at 27 s, and the departure at 191 s. The script is in `test_absences.py` |
| 39 `rivals ladders instances blinks` | A person undid a drain, and the host left and returned. The gate had a veto, and the checker none | The checker. This rests on an earlier tracing, and the new rule on departures decides it. The script in `test_absences.py` shows that both now agree, and was not run against the old checker |

Bug 2751's patch was applied as it stood. Three more disagreements turned up. The gate of 0.9.0 does the same in the first two, and the third was not scripted against it.

| History | What happened | Who was wrong |
|---|---|---|
| `system` 50030 | A host left firing 0.8 s after the inventory named a new version, and its successor had one sample. The gate called that version no better | The checker. The manual counts the leaver against its successor. The gate stops doing so about 8 s after the change, which the manual does not say |
| 6 `rivals instances labels` | Retractions left new pods with no whole run, so the gate judged the failing pod that they had replaced | The checker counted retracted samples as healthy, and stopped at a well pod that had left in the same patch |
| 4 `unions rivals blinks` | Two other versions came and went after a rollback, and the checker still wanted `no better` | The checker |

## What the checker found in the new gate

- **A repeat counted copies.** After a failed action, three samples from two scrapes were a fresh run. The interval bound the first run only. `python -m tests.check.scraped 2 2` showed it.
- **A return across an undated notice was rolled back.** Had the notice been dated, the deploy would have been a person's return to the last good version. It now pages.

Both were fixed in the gate.

## Every change to what it requires

| Change | Direction | Rule or reason |
|---|---|---|
| No sample ends a veto once its target, or a failing instance, has left since the vetoed action | Stricter on actions. It no longer requires those that such a veto blocks | A person's word |
| A veto that may have ended before its target left stays in doubt | Looser | The old checker forgot the doubt, and then ended the veto at the first sample |
| An ended veto no longer returns with an instance | Looser | The departure now prevents the end |
| Every lift with no prefix is refused, and so is a hold that would shorten its author's own without one | Stricter. Needs begin later | A person's word |
| A veto that a retraction restores may need a person, if any instance has left | Looser: the action is allowed, and not required | A person's word |
| Each author's stop stands by itself, a resume may spare the others', and `stops` must list them all | Stricter | A person's word |
| An outage does not count towards a timed hold | Stricter on an early end, and no action is required meanwhile | A person's word |
| A person's undo lifts the vetoes on the undos whose work it does | Allows and requires more | A person's word |
| The agent's undo waits for one in shadow, and pages | Stricter | A person's word |
| A person's action on an instance must name its host | Stricter | A person's word |
| Implied caps, a place for each item, and a place for each repeat of a kind | Stricter, and `LIMIT_PAGES` covers them. Blocked actions are not required | Limits |
| Brakes with `per: rack` | New, both ways | Limits |
| A host that leaves in the round in which its symptom went may keep its place | Looser | The gate frees places at a round's end. Seed 4 `caps rivals` |
| A kind that has only been in shadow pages nobody (`QUIET_SHADOW`) | Stricter | Pages |
| A kind in shadow owes no page for a label, an escalation, an outage, a miss or a failing deploy | Looser | Pages |
| A need in shadow is not required once a budget, `keep` or `exclusive` blocks it, if another target has a shadow action | Looser | The checker does not count shadows. Seeds 1 and 6 `shadows` |
| An undated notice is a hole that nothing fills | New, both ways | Rollbacks |
| A series that is behind supports no action or undo, and must once its lag is steady | Stricter on actions, and requires them later | Backlogs |
| A series whose lag and three gaps exceed `unknown_after_s` may be unknown | Looser | It falls silent between samples, in 0.9.0 too. Seeds 1 and 5 `backlogs` |
| An outcome may wait while a series is behind, or has a stale marker | Looser | The gate waits for it to resume. The manual says only `unknown` |
| A gap in a counter is a clock's step only if its lag undercuts the least lately | Stricter | Bug 2122 |
| Intervals, stale markers, moves, crossings and resolved alerts | New, both ways. Records with no `Telemetry` are not affected | Exporters and readings |
| The three recoveries of bug 2751 | Looser | [Its entry](bug-2751-recoveries-that-the-checker-missed.md) |
| An action may be aborted when its own item recovers | Looser | Seed 5005 |
| A need that four logged noes on its item dismissed earlier in its episode is owed no decision | Looser. Noes on another item no longer excuse a miss, which is stricter | Seed 5030 |
| Hosts that all came within 5 s of a notice do not alone vouch for the old version | Looser | Seed 9 |
| A successor that joined within 10 s of an undated version, or whose samples are retracted or labelled, may be judged by its predecessor | Looser | Seeds 50030 and 6 |
| A rollback owes no page once another version has come | Looser | Seed 4 |

### Counts

Today's gate made 81 histories with `tests.check.rehearsed`, and the checkers of 0.9.0 and of today each judged the stored records.

| Options | Histories | Required, before | Required, after | Violations, before | Violations, after |
|---|--:|--:|--:|--:|--:|
| none (seeds 0 to 40) | 41 | 465 | 465 | 0 | 0 |
| `rivals blinks` (seeds 0 to 7, as below) | 8 | 243 | 243 | 0 | 0 |
| `rivals instances labels` | 8 | 124 | 123 | 2 | 0 |
| `items instances undos` | 8 | 126 | 125 | 1 | 0 |
| `bare holds` | 8 | 82 | 79 | 0 | 0 |
| `meters` | 8 | 59 | 59 | 0 | 0 |
| All | 81 | 1,099 | 1,094 | 3 | 0 |

Of the five required actions that went, one is blocked by a budget that now counts items, and one by a veto. Those were two of the old checker's three violations, and the third was seed 6, above.
The other three lie in seed 4 of `bare holds`, and are traced in [the review](#an-independent-review).

## Tests that changed

- Random histories lift the implied caps unless given `caps`, and so do the `runbooks` and `episodes` simulations. In fleets of two to nine hosts the cap would have blocked most of what they exercise.
- `test_conditions.py` turns the rule on backlogs off, since its definition has none. `test_backlogs.py` covers that rule, with the sieve.
- `test_recorded.py` ignores budgets, since an older gate made its two records.

## What failed, and wrong guesses

- The first model of a backlog bounded what the gate might take for a usual lag. The rule then changed twice, and is now simple enough to model exactly. So the checker would share a mistake in the rule itself: a model-run tester found two.
- A resolved alert was first taken as unknown until `resolved_for_s` had passed. The gate calls the action `helped` at once, and only undos wait, as the manual says.
- A run of bad samples was expected to start afresh at a moved exporter. The gate carries it over, which the interval's rule permits, so the checker allows that.
- With `follow_exporters: always`, and two exporters after all, the second one's counter undid the first one's action (`scraped` 6). The setting was then untrue, so the checker allows either answer. With the default, that history passes.
- The hunt for planted bugs showed that `runbooks` seeds 1 and 2 failed under the new caps. No test ran that scope without a planted bug, and now one does.

## An independent review

A model-run reviewer who wrote none of the above read each change against the accepted rules. It then switched off each doubtful leniency by itself, and judged 96 stored histories again.

| Leniency | Histories that reach it, and that fail without it | Verdict |
|---|---|---|
| A late series may be unknown if its lag and three gaps exceed the limit | 24, 2 | **Tightened.** The manual says one gap. What the failures needed was a second wait after a real silence, which is all that is allowed now |
| An outcome may wait for a series to resume | 7, 0 | **Tightened,** since it could wait for ever. It ends once all variants are silent. Ending it at the first one's silence was wrong: the gate waits for a successor's run (`scraped` 4). The manual now has the rule |
| A restored veto may need a person if any instance has ever left | 9, 0 | **Tightened** to a departure since the vetoed action |
| A later notice opens an undated notice's hole (this was not in the table above) | 0, 0 | **Tightened** (3248). A repeat of the bad version's own notice let a rollback cross the hole. Only the next notice counts now, if it names the version before |
| A need in shadow yields to other shadows | 4, 2 | Kept. The manual says that shadows count among themselves, and no real action rests on it |
| A successor with retracted or labelled samples | 12, 1 | Kept. A leaver counts against its successor until that has a run. It is wider than that rule, since it ignores how many samples remain |
| A successor within 10 s of an undated version | 0, 0 | Kept, by the same rule |
| Hosts that came within 5 s of a notice | 3, 0 | Kept. No rule said so, but the input fits two stories, and the page is still owed. The manual now says it |
| A place is kept if the host leaves in the round of its recovery | 1, 0 | Kept. No rule says so, but the gate decides at a round's end, and it only ever holds an action back |
| A dismissal before the need began | 3, 0 | Kept. It needs four logged noes |
| No `no better` once another version has come | 0, 0 | Kept. No rule says so, but the errors are then no longer that rollback's result |

The other looser changes follow from accepted rules: on vetoes, on shadows that page nobody, bug 2751 and seed 5005. The gate failed none of the tightened checks.

**The tests that changed.** Lifting the caps keeps the old histories as demanding as they were, and `test_runbooks.py` runs others with the caps on, so that stands.
`test_recorded.py` had dropped every violation of a budget. It now lifts only the implied caps, and names the one decision that today's count of items forbids.
`test_conditions.py` gained a property with the rule on backlogs on: the sieve changes no need.

**The three untraced actions** of `bare holds` 4 were all taken. Releases with no prefix at 245.8 and 266.9 s are now refused, and those with one came 10 s later. From then on, each need lasted less than the 15 s that make it required.

### What fresh histories showed

224 histories, mostly with the caps on or with items, had seven disagreements. Two more came with a later change to the gate.

| Bug | History | Who was wrong |
|---|---|---|
| 3240 | 1 `caps rivals instances labels` | **The gate.** A retraction from before a recovery restored the veto that the recovery had ended. It was fixed |
| 3249 | 15 `caps racks items` | **The gate,** and it is open. An item that a budget blocks keeps its turn, so the item that holds the place is not repeated |
| 3241 | 5 `caps bare holds people` | The checker. A selector missed a patch at whose position another hold expired, which could also hide a held action |
| 3242 | 4 `caps rivals instances labels` | The checker forgot an ended veto when its host left, though a retraction restores it |
| 3243 | 7, the same | The checker. An action whose veto is restored while it runs is aborted, so its outcome may be `unknown`. **Looser** |
| | 17 `backlogs ladders` | The checker, in its new check of `behind`. A sample with no value that comes in time ends the wait, as the manual says of any sample. **Looser** on actions, which it then requires |
| 3250 | 4 `items instances undos` | The checker did not know that a rollback now counts successors on a condition that a kind for instances reads. It folds that condition twice. **It allows and requires** those rollbacks, and still forbids the other kind |
| 3252 | 2 `items undos instances`, over 250 s | The gate. With such successors counted for sure, the old version was failing, and the gate still went back to it. [Its verdicts read the table with no heirs](the-true-rollback-or-none.md#heirs-on-a-shared-condition-2570-and-3120). The checker was loosened for a few minutes to allow either answer, which would have hidden a wrong rollback |
| 3251 | 13 `items instances undos rivals` | Not settled, and 0.9.0's checker objects too. An item's failing instance has left, its successor is well, and a newcomer has had no whole run. The gate's outcome is `unknown`, and the checker wants `helped`. The manual does not say |

All but the last have a scripted test. Nobody else has reviewed the three changes in bold. The checker also learnt the pages `behind` and `two_clusters`, that a host of two clusters gets no action, and discovered intervals.
The review's own first bound on waiting outcomes crashed on nested variants, in four of the 48 histories with items, though the suite had passed.

### Counts on the final code

The gate of `c5eae758` made the same 81 histories again, and 32 with the new options. Each cell has the required actions, and then the violations.

| Options | Histories | 0.9.0's checker | Before the review | After it |
|---|--:|--:|--:|--:|
| none | 41 | 465, 0 | 465, 0 | 465, 0 |
| `rivals blinks` | 8 | 244, 1 | 244, 1 | 243, 0 |
| `rivals instances labels` | 8 | 119, 1 | 119, 0 | 119, 0 |
| `items instances undos` | 8 | 144, 4 | 141, 3 | 141, 0 |
| `bare holds` | 8 | 82, 0 | 79, 0 | 79, 0 |
| `meters` | 8 | 59, 0 | 59, 0 | 59, 0 |
| Those 81 | 81 | 1,113, 6 | 1,107, 4 | 1,106, 0 |
| `caps rivals instances labels` | 8 | | 120, 2 | 120, 0 |
| `caps bare holds people` | 8 | | 69, 1 | 69, 0 |
| `backlogs ladders` | 8 | | 70, 0 | 71, 0 |
| `instances undated` | 8 | | 65, 0 | 65, 0 |

The action that the review stopped requiring is blocked by a veto that a retraction restored after its host had been away (`rivals blinks` 0, bug 3242).
The three that went from `items instances undos` are all in seed 5, where a budget now counts items. They were not traced singly.

### Slices

On sparse fleets with late senders, slices give the whole log's needs and violations, for a right gate and for gates that drain too many or too few (`test_slices.py`). A policy with an implied cap is refused. Four things could pass that the whole log catches:

| Bug | What passed | Now |
|---|---|---|
| 3244 | One batch in doubt excused any number of unread stretches, of any length up to its own. So a torn batch passed, and so did one stored twice | The lengths must be sums of those batches' sizes, and so must their total |
| 3245 | If a sender's set was missing, nobody missed its subjects' actions. Marks for scrapes and undated notices were dropped | Such a record is refused, and so is a subject in two sets |
| 3246 | A batch was compared only if it lay wholly in drawn pages of 10,000 entries. One that carries a backlog has up to 20,000, so it hardly ever was. This was found by reading | Six neighbouring pages are drawn together |
| 3247 | A missed action whose evidence was stored, and never acknowledged | Open, with an expected failure |

By reading, a slice also cannot see that a calm neighbour has fallen silent, which bears on `keep`. It refuses the run only if one of its own series does.

## What is left

The checker still does not judge queries, replica labels, start times, scrapes of instances or facts, aliases, unlisted pods, the setting `match` or a refusal's `fenced`. Only `tests/check/scraped.py` sends remote write and alerts: the simulator's clients and the fleet on real processes do not.
It does not check the 13 s of `deploy cannot tell`, the page `old_veto`, a veto's 30 days, or that a failing cycle is excused.
Of bug 2122, three leniencies stay: an episode that may be over, a joint symptom before any action, and an undo after only a leaver reported.

**Cost.** On a chaos record of 87,222 entries it makes 6,294,896 calls, where 0.9.0's checker makes 6,297,696. With ten rehearsals besides, it took 5.7 and 5.6 s of CPU, against 5.3 and 6.2 s, at a load of about 90. No full-size record was judged.
The sieve now keeps every sample that is over 15 s late, so a run with a long backlog takes longer to judge.

## A request in the round of a result

The test of hung processes failed once in CI, after passing in every earlier run: "decision 40 has no claim to helped". Its record was not kept, so the cause was found by reading.
That message needs an action that has an outcome, although it was cancelled, was a shadow, or was a person's. The chaos operator repeats one of the last five actions every second or so, and such a request is merged into the action.
A request ends its round, and results take effect at a round's end. So if the action's result is in that round, both have the same position. The gate hears the result first, and judges the action as the agent's. The checker counted a merge *at* that position as earlier.

`tests/check/test_merges.py` stages that round with the real gate, and gave the same message. The checker now counts only merges before the position. That holds for claims too, where the old reading was lenient: a claim in the request's round escaped the checks of its premises and holds.

## What it judges

The manual leaves these details out. They describe 0.10.0.

| It judges | It does not judge |
|---|---|
| Plain events, including those of a sender that is catching up, and the page `behind` | Queries, aliases and unlisted pods |
| Hosts' samples from remote write, with their declared or discovered interval, stale markers, `up`, moved exporters and counters | Scrapes of instances or facts, replica labels and counters' start times |
| That a host which two clusters report on gets a page and no action | The setting `match`, which ends that wait |
| Hosts' alerts, and how long an undo waits for them | Receivers, and what discovery holds in doubt |
| Declared rules, implied caps, stops, holds and vetoes | Whether a dismissed need is reviewed, and the rules among shadow actions |
| Modes by selector, the mode that an undo takes from its action, and that each step after a shadow is one | That a shadow is followed by its next step, and the counts of `GET /v1/report` |
| That an actuator's 409 fails its action | Whether a 409 after the whole cluster's outage should have stopped it, by its `fenced` |
| Pages for limits, blocked actions, ladders and failing deploys | The page `old_veto`, a veto's 30 days, and that `deploy cannot tell` comes after 13 s and not 60 |
| Each site's actuator, source, caps and clock of silence, and that no evidence or cause crosses between sites | Sites that share a source, how telemetry is routed to a site, and which site a page names |
| Each scoped order at its own position, what a scoped hold covers at each moment, and whose word a scoped token lifts | Labels in doubt, the role `approve`, successors' names and `GET /v1/orders` |
| `wait_for` at the commit and the claim, signals of sites, and the page for a long wait | The order in which waiting needs go, and when that page ends |
| Which step a `retry` admits, and whom an incident's orders and holds cover | Those orders' answers, and a run with such an order unless its incident was read after every round |
| That an incident's hosts are the failing hosts of its rack, if the record has reads of it | Which services join an incident, whether one should have opened, and when it closes |
| That a deploy is excused only by a majority of votes | Whether the replicas should have blamed a dependency or a cycle |

It is lenient in three cases that the log might settle: a ladder's page once its episode may have ended, a symptom of two premises that may have come before any action, and an undo after only a departed instance has reported.
`tests/known_bugs/test_unjudged_input.py` has expected failures for the main gaps.

Up to 16 processes read the log, and then each replays a share of the subjects, with all orders and edits. One process replays them all if a subject's samples can bear on another's needs: under a brake, a `wait_for` rule, a `silent_for_s` condition or a host's action that has no undo, once a series has fallen silent, or if the record has reads of incidents.

The log does not show which protocol brought an event, which interval was discovered, or that a notice came with no time, so the sender adds that to the record. These commands have the checker judge the real gate in one process:

    python -m tests.check.rehearsed 0 400            # on random policies
    python -m tests.check.rehearsed 0 40 racks caps  # with options, which that file lists
    python -m tests.check.rehearsed 0 400 mixed      # with three options drawn for each seed
    python -m tests.check.rehearsed 0 40 teams mixed # or sites, waits, retries or incidents
    python -m tests.check.scraped 0 40               # on remote write and alerts
