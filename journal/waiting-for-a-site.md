# Waiting for a site to recover

## The problem

A storage cluster must finish moving one node's data before it loses the next. A budget of one stays full for as long as the first node is drained, and a brake lets the second drain go on healthy samples from before the first.
The rule that is needed spans targets, reads evidence about a whole site, and compares that evidence's dates with the ends of actions.

## A site as a subject

| option | verdict |
|---|---|
| A fifth sort of slot | Not built. About a hundred places read a signal's sort, among them the catalog, slices, routers, C and stored formats. |
| A record for each sample, judged in the commons | Not built. It would be a second fold, and would have to learn again about twin scrapers, repeated samples, fast clocks, stale markers and retractions. |
| File the samples under one of the site's hosts | Not built. Evidence would be lost whenever that host left. |
| **A hidden tenant for each site** | Chosen. Numbering, routing, folding, sealing and retracting needed no change. |

The cost is that the stand-in must be hidden in several places: needs, brakes, a target's conditions, a site's size, and the inventories that people and sources read or replace. It is `unlisted`, so it widens no budget.
Gateways add it by an ordinary patch, so the dealer, the workers and a later release's reopening see nothing new. Samples from the half second before that are unmatched, which only blocks.

## The rule

The first plan was a barrier for the site's health, and a budget of one for the unfinished action. Thinking it through showed a stall. At each ending the budget would wake its oldest need, which would meet the barrier and leave the queue, and so on: one exchange for every waiting need, all in one round.
A barrier alone would wake all of them at once, and each would cost the replicas' calls though only one can go.

So there is only the budget, and **a site that is not known to be well takes the place itself**. Needs stay in one queue, the oldest first, and the check at the claim comes with it.
C gained two fields for a rule: whom it spares, and whether Python words its blocks. An undo is spared and still takes its place, or a drain could be granted beside it in the same exchange.

A condition's date was not enough. It is that of the newest whole run, even if a bad or middling sample has come since, and for several series it is the latest of theirs. So a shard checks that each series is still in that run, and reports the oldest date.

The commons stores only when the last action ended at each site. A rule that is new has seen no endings, so it takes the edit for one.

## Tests

The simulator's scope `waits` compares every commit and claim with the samples that were sent. Twelve seeds pass, with 44 to 71 checked commits and claims each.

## What stands in the way now

- A budget counts one sort of target, so one rule cannot list both a host's kind and a service's.
- A shard reads each of its sites in every round, in Python. With a thousand sites that first cost all shards together 36 ms of CPU a round. Copying all their rows at once brought it to 6.3 ms, at load averages of 98 and 77.
