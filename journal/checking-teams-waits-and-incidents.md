# Checking teams, waits, retries and incidents

Scopes, `wait_for`, `retry` and incidents' orders each had a property test by the feature's own author, and no independent judge.
The checker ignored a scope, refused a policy with a wait, and would have called a retried step a repeat. It was taught from the manual and the written rules, and not from the gate's source.

## A review of three earlier changes to checks

A model-run reviewer who had written none of them tried the nearest record that breaks each promise.

| Change | Nearest wrong record | Before | Now |
|---|---|---|---|
| An incident's page counts as the pages that it lists | It lists a tenant's page, which no incident may replace | Passed | Caught. The same goes for rollbacks, `deploy`, `behind` and `two_clusters` |
| The same | An approval pages nobody, and the rack's incident had closed by then | Passed | Caught if the record has reads of the incident. Without those it still passes for an hour |
| `Fold.follow_wait` doubts a fault from a wait that may have ended | The fault lasts into the next sure wait, and its recovery is acted on | Caught | Unchanged, with a test |
| The simulator counts a call only after its executor's last check | An executor that skips that check, and so is never counted | Not seen by that count | Fails the run. A planted one failed seed 1 of `system` after 3.6 simulated s |

On 24 rehearsals with backlogs, the old and the new `follow_wait` both gave 42,295 cases, 96 required actions and no violation. So that leniency is narrow, and those seeds do not exercise it.

## How each feature is judged

- **Scopes.** An order is judged by the labels at its position, and by its action's true target, not the one that the gateway wrote into it. A forbidden order changes nothing, so a gate that obeys it breaks the ordinary checks. `IN_SCOPE` also judges the answer.
- **Waits.** The gate files a site's samples under a hidden tenant. The checker makes the site a subject of its own type, so no budget, brake or need can count it, and a gate that did would disagree.
- **Retries.** The record does not show when an outcome was judged. So a step is surely retried, possibly retried, or not, and only the first requires the action and forbids the next step.
- **Incidents.** Working the members out from the evidence was rejected: one doubt about a fifth host would put every later id in doubt. The checker takes them as read, checks the hosts against the evidence, and works out from them whom each order covers.
  That needs a read after every round, so only rehearsals send such orders. No read shows that a service has left, so an order on services is judged by what became of their actions.

## What it costs a run that uses none of them

48 rehearsals with holds, backlogs, racks and ladders gave the same count for every check before and after: 95,933 cases, 295 required actions and no violation.
Judging took 13.7 CPU-s before and 13.3 after, at a load of over 100. No large run was timed. Nothing was added to the work for each event.

## Random lives of the real gate

Each life lasts 200 s, and in the mixed rows three in four have three more options. The code changed between rows, as each fault was mended.

| Options | Lives judged | Cases | Lives with a disagreement |
|---|---|---|---|
| `teams mixed` | 315 | 855,000 | 4 |
| `teams items instances` | 82 | | 4 |
| `waits mixed` | 225 | 559,000 | 3 |
| `retries ladders mixed` | 198, and 2 crashed the gate | 530,000 | 4 |
| `incidents retries mixed` | 200 | 595,000 | 6 |
| `waits sites mixed` | 100 | 310,000 | 0 |
| `teams sites waits retries incidents ladders` | 160 | 576,000 | 3 |

Another 30 lives of the first and third rows never ran, since their options clashed. `mixed` no longer draws those pairs.

**One was the gate's.** A kind for services whose signal is `of: service` had that service's slot read as a host's. With more services than hosts, every gate raised an error (bug 3560, seeds 328 and 349). It is mended.

These were wrong guesses in the new checks, and are mended:

- A drain that is done and is no step of a ladder cannot be retried. One that is half done can be, even in a later episode.
- A step that a person has asked for since need not be retried, and an incident's retry covers only ladders that have halted.
- A host fails item by item, and also by a series that names no item.

Three older checks raised false alarms, and are now more lenient. They are [reviewed below](#a-review-of-the-three-leniencies).

- An approval needs no page if its wait ends within 12 s of its incident's last page, since that is raised again only after 10 s. A wait of 15 s is still caught.
- An incident's page may ask for the approval of a service's action in its rack, as services now join incidents.
- If the time for approvals is changed while an action waits, either time will do. The gate keeps the first.

The rest arise in rules that the checker already had, and are left as they are, so that other runs are judged as before:

| Seed and options | Check | Cause |
|---|---|---|
| 159 `bare pools readers waits` | `COMPATIBLE` | The checker's. A place in a budget that may be free becomes surely taken when its host leaves (3561) |
| 276 `teams` | `ADMISSIBLE` | The checker's. An undo must follow a healthy run after a notice that may only have repeated the version (3562) |
| 138 `items readers redundant waits` | `NEED_DECIDED` | The checker's. One unit's dismissal makes the others wait, as the manual says (3563) |
| 19 `backlogs labels pools waits`; 1, 125 and 129 of `incidents`; 306 of `retries` | Several | All have senders that lag. In seed 19 the gate's wait ends 6 s before the checker's, if the series lapses between samples. A short story repeats that, and it is not settled which is right (3564). The others were not traced |
| 119 `bare shadows teams unions` | `NEED_MET` | The gate seems to keep two places in a budget that the checker frees after failing instances have left. It is not settled which is right (3565) |
| 645 of the last row | `OTHER_CAUSE` | The gate's. It undrained a host on which another kind's symptom stood, and is [mended](#a-repeat-that-kept-its-reset) (3566) |
| 657 of the last row | `ADMISSIBLE` | The checker's. It takes an approval that a hold cancelled for one that expired, under a time that had been set and then lengthened (3567) |
| 693 of the last row | `APPROVAL_PAGES` | Members' actions waited for under a second, and their incident was not raised again. The checker demands a page however short the wait (3568) |
| 109 and 174 of `incidents`, 410 and 420 of `teams items instances`, 303 of `retries` | `NEED_DECIDED`, `OUTCOME` | Not traced. All but the last have items, and the last has a shadow under a budget |

## A review of the three leniencies

A model-run reviewer who had written none of them tried made-up records on each side of each limit. No check was changed.

| Leniency | Does the manual allow it? | Still caught | Passes, and should not |
|---|---|---|---|
| No page for a wait that ends within 12 s of the incident's last page | Yes. The page is not raised again "within 10 s of the last time", and the other 2 s are slack | A wait that ends 13 or 14 s after that page, even if it lasted 1 s. A wait of 5 s on a host of another rack | A wait of over 60 s with no page, if the mode went to `live` and back within the 12 s |
| An incident's page asks for a service's approval | Only for a member, all of whose failing instances are on member hosts | With reads of the incident, any service that is no member | With no reads, as on real processes, any service that has a host in the rack, though it also fails elsewhere |
| Either time for approval will do | It did not say. It now says what the gate does, which is to keep the first time. So the checker is looser than the manual | An approval 3 s after the later of the two ends | An approval after the first end and before the second, which runs from the change. So 10 s, changed to 30 s after 5 s, allows 34 s. Setting the mode again after the expiry revives an approval too, as it did before |

So the first is sound but for a corner, and the second is sound where incidents are read. The third should go by the first time alone. These gaps are bug 3722.

## A repeat that kept its reset

Bug 3566 was a wrong undrain, and 0.9.0 has it too. In seed 645, notices of one version were dated 85.9 s and 74.6 s, and came in that order. The manual orders notices by `ts`, so the first to come was a repeat, which changes nothing.
The timeline was put right, but resets were only ever added to a series. The one at 85.9 s stayed, and broke a run of bad samples at 76.7, 84.9 and 92.5 s. So the other kind's symptom was clear, and held no undo up. The third notice played no part.

A series now gives a reset up when the timeline no longer has that deploy. None of the stored logs changed.
A row keeps only four samples, and has folded in whatever came before them. So a notice that comes five samples after its repeat is too late to undo the reset. The next whole bad run fires again, but samples between the thresholds left it clear (3721, [since fixed](undos-after-a-reset.md#a-reset-that-cannot-be-given-back)).

## Deciders that disagree about a redeploy

While that mend was checked, three of 50 random lives gave another digest with several deciders than with one, with the mend and without: seeds 100, 203 and 205, with `rivals`. Several shards alone agreed.
A redeploy of a version that was rolled back voids symptoms that have `reset_by_deploy`. To know a redeploy, `Redeploys` reads the service's rollbacks from its own decider's targets. For a host's need the service may be another decider's, and then reads as never rolled back.
So a host's action may rest on samples from before the redeploy, in some layouts only. [The mend](another-deciders-targets.md) came later (3720). Only the command line of `tests.check.rehearsed` compared its lives across layouts, which is why no test saw it.

## What is known of the other two

- **3564** is older than the deciders. In its story the gate acts at 53.4 s, and at 59.7 s if the series does not lapse. That fits a clear series that is forgotten at a lapse, with its gain, and then waits once as a new one, but the row was not inspected.
  The manual says both that such a series is forgotten and that such a sender "waits at each fault", which would be until 58.5 s. The sender had not gained for 25 s when the gate acted.
- **3565** is not settled. The checker frees both places at 45 s, when all the hosts' series are clear to it, 3.5 s after a whole inventory was put in. If the gate is wrong, it holds an action back and takes no wrong one.

## Real processes

`galewatch chaos --orders` now also sends retries, and holds with a scoped token. One run of 25 s with kills judged 26 scoped orders, and broke nothing. It was not counted how many retries were accepted.
