# Two stories of a missing target

Bugs 3026, 2210, 2382 and 2383 have one cause. Prometheus's list does not say whether a target that it lacks is late or gone, and discovery had to log one inventory. So it guessed.

## How it was known

A model-run tester restarted a real Prometheus 3.5. `shop` ran on two faulty hosts, and one was drained. The list was empty, then all `unknown`, and then the drained host was scraped first.
Discovery called the other instance gone, so `keep` had nothing to guard there, and the service's last host was drained with no page. VictoriaMetrics did the same, since it calls a target `down` before its first scrape.

The other three were what was left of [an earlier rule](absent-targets.md), which detected edits in order to tell a real change from an absence. Each round had added a case to it.

## The rule

Read each subject with and without its missing targets. Log both readings, and take no action that either forbids. A need that is held back pages.

The mistake behind 3026 was to think that "not ready" is the cautious guess. It is cautious for the other hosts' drains, and reckless for the instance's own. A doubt needs a third state, which counts for nobody and is still guarded.

| In doubt | The gate |
|---|---|
| A label | Blocks if a selector's answer could differ (`gate/arbiter/doubts.py`) |
| A host's readiness | Counts the host as out, and guards it as if it were in |
| An instance's readiness | Does the same for the instance |

## Options

Only the last of each table was built. The others were reasoned about.

| For a subject whose readings differ | Verdict |
|---|---|
| Block every action on it | A host's labels are those on which its targets agree, so nearly any pod that leaves changes them. After each deploy or drain, its hosts would wait ten minutes for a difference that nothing reads. |
| Log the names of the labels in doubt | A hold on `role=db` would block a host that is `web` or nothing. |
| **Log both values, and try each selector on both** | It blocks only where the answer can differ. |

| For 3026 | Verdict |
|---|---|
| Stay `unconfirmed` until every instance that was ready is scraped | The tester's trial fix. It covers a restart but not a late job, and it blocks all hosts of a wide service for one instance. |
| **Mark the service, and guard its unready instances** | A host is blocked only if too few others are known to serve. |

| Where the doubt is kept | Verdict |
|---|---|
| New fields of hosts, tenants and services | Each needs a place in the stored topology, the patcher, the slices and the outline. |
| **Reserved labels** | They reach all of those already, and a person sees them in the inventory. No stored format changes. |

A first list may lack targets that nobody has seen. Holding back every action until Prometheus has run for ten minutes would stall each first trial. But an unseen target can dispute a label and cannot add one.
So a young server's labels are in doubt, and the rest is believed. A protection or an instance that Galewatch has never been shown cannot be told from none.

## What went wrong on the way

- The first version let a follower with no notes doubt every loss of a value. A protection that it had itself seen taken off then stayed for ten minutes, which an old test caught.
- The property test first told the "gone" story by a list that never had the targets. That is a third story, in which the scene's first drain is refused. It now waits the ten minutes.

## What a model-run tester found

| Bug | What happened | Now |
|---|---|---|
| 3163 | A kind whose `select` matched only the other reading had no need, so it waited ten minutes and nobody was paged. | A target that may match has a need, and the gate blocks it like any other doubt. |
| 3165 | VictoriaMetrics has no `runtimeinfo`, so its first list was taken as whole. | Its start is read from `process_start_time_seconds`. A server that gives neither is still believed: doubting it would stall every new cluster behind a proxy, however old its Prometheus. |
| 3166 | A brake's `select` was read one way only. Three failed workers whose label was in doubt were not counted, and a drain went ahead at 4 healthy of 8. | The gate asks whether the subjects in doubt could tip the brake. A first version blocked on any such subject, which would have held a thousand hosts back for one. Keeping two counts in each shard was rejected, since a sum of each shard's worse count is neither story. |
| 3167 | A fault that only the other reading's override would show was not seen until the doubt was settled. | The condition goes by whichever reading's threshold fires sooner, so the fault makes a need, which the gate blocks and pages. A second run of samples for each series proved needless: nothing is done during the doubt, and its end is an edit of the threshold like any other. |

For 3167, a first version took the soonest of all the overrides that might match. With `role` either `db` or `web`, and an override for each, it chose the default, which neither reading has. The seeded test caught that on 17 of 20 seeds.
Thresholds that point opposite ways have no sooner one, so there the inventory's value still decides. An undo may also wait for the stricter reading to clear, with no page, until the doubt is settled.

For 3166, each need of a kind whose brake has a `select` reads the labels of every subject that has one in doubt. That was not timed.

## Tests

`tests/discovery/test_two_stories.py` gives each story a gate of its own, and requires that a third gate, which gets partial lists and failovers, allows only what both allow. The old code failed 9 of its 40 seeds, and all four scenes of 3026.
`tests/discovery/test_restarting_prometheus.py` has a real Prometheus and five machines. The tests of edit detection went with it.

## Cost

- An edit that comes while a target is missing takes effect when that is settled, and no longer at once. A hold covers it at once, and pages.
- For Prometheus's first ten minutes, a kind with a `select` waits on a new cluster.
- A blocked need is looked at again every 15 s. Each need that reaches the rules costs one more look at its target's labels.
- An instance still leaves early when it is [plainly replaced](partial-target-lists.md#when-an-instance-is-plainly-replaced), which is a guess too.

CPU seconds to read a list of 20,000 targets against the inventory, three times each in turn, at a load of about 45:

| The list | Before | Now |
|---|---|---|
| Whole | 1.75, 1.55, 1.39 | 1.53, 1.52, 1.75 |
| With a tenth missing | 1.59, 1.42, 1.41 | 1.71, 1.87, 1.99 |

## Finer rules

The manual leaves these details out. They describe 0.10.0.

| If the readings differ in | The inventory has | The agent |
|---|---|---|
| A label, rack, group or tenant | The value with the missing targets. The label `galewatch.io/or/NAME` has the other. | Waits and pages `in_doubt KIND`, if that could decide a hold, a `select`, an override, a rule per rack or a brake. A condition goes by whichever value's threshold fires sooner, so such a fault pages too. If one is `above` and the other `below`, it goes by the inventory's value. |
| Whether a host is ready | A ready host, with the label `galewatch.io/ready-in-doubt` | Lets it widen no budget, and does not count on its instances |
| Whether an instance serves, which is also unknown until it is scraped again | An unready instance, and that label on its service | Does not count on it, but lets a `keep` rule guard its host as if it served |
| Protection | The protection | Pages in place of the action |
| Version | The version with the missing targets | Sees no deploy yet |

`inventory accept` removes only the loss that it names. What Prometheus lacked before the loss is no part of it, and stays for its ten minutes.
