# Joining the deciders' results

## The problem

One arbiter numbered each decision as it made it, hashed the bytes of each round's rows, and let its pages, outages and fences read any target. With several deciders,
each of those would show how the targets were shared out, and then two members with different layouts could not confirm each other.
The rest of the fleet-wide work was only 3% of the arbiter's time, so it can stay in one Python thread, as long as it does almost nothing for a decision that pages nobody.

A decider now fills a `Result`, and the *coordinator*, which runs beside the commons, joins them. It reads no target's state.

## Each thing that was fleet-wide

| Thing | Chosen | Rejected, and why |
|---|---|---|
| The digest | The sum of the rows' hashes, chained to the last digest. Each process encodes and hashes its own rows, and the coordinator joins the bytes under a map's header | Sorting all rows in the coordinator and hashing them as before. It would have kept one formula for all releases, but makes the serial part touch each row |
| Numbers | Grants bring theirs. Each exchange leaves a gap before its grants, and the coordinator fills the gaps by exchange and then by need | All of a round's actions first. A need can be blocked in one exchange and granted in the next, and its `blocked` would then have followed its `act` |
| Fences | Deciders share out targets by name alone, so a host and a tenant of one name meet in one decider | Ranks in the commons, which would be Python for each grant and each claim, in the one serial thread |
| Forgetting ranks | Each partition forgets its longest idle, by a stored position, and has its own floor | The lowest rank first, which needs no position. But a target's first action has the lowest rank, so actions under way would go first |
| Pages | A decider sends a source's requests when their keys change. The coordinator takes a round's changes in the order of their sources | The order in which they were made, which depends on the layout |
| Outages | Deciders keep excuses, and report each beginning and end. The coordinator groups them, and asks the deciders what only they know | Having the coordinator follow every open slot and action, to know whether a culprit is being remedied. That is work for each decision, for the sake of a rare page |
| A bad deploy under an outage | While any real outage is open, the decider asks whether one covers the service, and pages a round later if none does | Telling deciders the culprits, which I built first. Each decider then needs the whole fleet's placements and dependencies. And always asking, which delayed or changed the pages of 44 stored logs |
| Lost series | A decider reports those of its own that no rollback explains, and the coordinator words all pages about silence | |
| Seals | A section for each partition, with each table sorted by key | The order of insertion, which a restore in another layout cannot keep |

The layout of a step's rows is unchanged, so the history's mirror and `reopen` read them as before. Only the order of rows within a table may differ between two members' marks.
Marks of 0.9.0 and earlier are still checked by the old formula, in `galewatch_compat/from_0_9/digests.py`.

A sum does not cover the order of a table's rows, and some tables, such as the receipts, forget their oldest first. Each of those belongs to one process, whose order is deterministic, and seals do compare it.

## Typed keys

Routing used to parse the text of keys and sources, by a list of phrases that each new page had to join. A key is now a `PageKey` (topic, kind, target, detail), and a source a `Source` (sort, aspect, target).
Pages are still filed under the key's text, since that is what people and receivers know, and a page that 0.9.0 left standing must be the same page as one that is requested afresh.
The parser survives only in the step from 0.9.0, and in a small way for gateways' warnings, which the log has as text.

For all 1,540 requests in the stored logs, of 55 topics, the typed key gives the same labels as the parsed text, and no transcript changed.
An incident can later ask each source for its target, and a site's page puts the site in `detail`.

## What changed in the stored logs

Of 373 logs, 14 differed in more than the numbers and order of decisions. No decision or action differed.

| Logs | Difference | Why |
|---|---|---|
| 10 | The page of a host's or a dependency's outage comes one round later | The culprit's decider is first asked whether it is being remedied |
| 5 | A shared page names another of its sources | Sources that come in one round now join in sorted order. In one, a source left and another joined in one round, and the page now stands through that, where it was resolved and raised again |

One log is in both rows. Asking whether an outage covers a service later moved two pages in one log by a round.

## Seals

Capturing the deciders' state copies their dictionaries. Splitting it by partition, sorting and encoding happen on the writing thread. At a load average of 59:

| Targets in one decider | The capture | Longest wait of another thread while it is written | The writer's CPU |
|---|---|---|---|
| 28,000, as after a hard storm at twelve times | 1.7 ms | 6 ms | 0.37 s |
| 235,000, as at a hundred times | 12 ms | 13 ms | 1.5 s |

## What stands in the way

- The coordinator holds every target's labels and dependencies, for routing and outages.
- `Pages.review` walks all listed pages once a second, and a change of labels walks all sources. Both are bounded by the pages, but sources are not: 40,000 blocked needs are 40,000 sources.
