# One page for one failure

## The problem

In a model-run trial, one zone of three lost power: 100 hosts, and one instance of each of 200 services. Every service had its own page, since a `rate` rule's key names its target. With drains awaiting approval, each host had one too, and each needed its own order. The console showed no count of failing hosts, and on a rack's page they looked healthy.

The rule to keep was that grouping changes no decision, and that no target which needs a person is ever without a standing page at its own receivers.

## Where incidents live

Deciders know which needs fail, and only the commons knows racks across deciders, so the work is split. A decider reports a need when it begins or ceases to fail (`decider/failures.py`), and the commons keeps those reports as lasting rows, with the incidents and their members. A decider stores nothing: at its opening the commons hands its rows back, as it does the keys of its pages.

"Failing" cannot be read from the present status alone. A dead host fires and then falls silent, and its status then has no symptoms and has not recovered either. So it takes that one remembered bit.

| Option | Why not |
|---|---|
| Work incidents out in the history's view, with no stored state | Ids would not survive a restart, and the pages, which are lasting, could not depend on them. |
| Keep the bit in the decider's own rows too | It doubles the rows for each failing host, and gains nothing. |
| Put the witnesses' hosts in every status, so that any kind shows where a service fails | A status would be sent again whenever one instance of a large service changed. Kinds that are aimed at instances name their hosts already, and for a rollback the replicas' excuse names the rack. |

## How pages are replaced

The first idea was a layer in front of the pages, which would give a member's request the incident's key. That is simple, and wrong twice. A page is replaced at one receiver and not at another, when the other also matches an outsider. And a full budget's page, which is one page for any number of racks today, would have become one for each rack. So a page is routed as before, and then each of its receivers, the pager among them, gets either the page or the incident's.

The second idea was never to take back a page that had been sent. It needs no hand-over, but the first four hosts of a slow failure would then keep a shared page such as `no better` for good, and the incident would never page. So there is a hand-over in both directions, which makes before it breaks: a page stays at a receiver until the one that takes its place has been taken there. Since the old page stands meanwhile, regrouping can wait for the review that runs once a second. Only an outsider that joins a replaced page cannot wait, and raises it at once.

Pages that 0.9.0 raised are left as they are, so an upgrade resolves nothing and sends nothing again.

At first a page that an outsider joined always kept the incident's page until it had been taken itself. So one alarm on twenty racks sent the budget's page and also an incident's, for whichever rack's hosts came first in that round. An old test of that very alarm caught it. An incident's page that has yet to be raised now hands nothing over.

A trigger for an open incident notifies nobody at PagerDuty, so a new kind of page gets a new episode there. But the first kinds of one failure arrive seconds apart, and that would ring twice for one cause. An episode that is under a minute old is therefore kept.

## Holds on an incident

A hold must cover a host that joins later. The commons learns of a failing host at the round's end, and a vote may be waiting, so the host's drain could commit in the very round in which it joins. It would be cancelled a round later, but there would be a decision to act on a held target. Instead, while any incident is on hold, the deciders report failures before the round's briefing, and the briefing names the new members. That costs half an exchange, and only then.

Expanding the hold into one for each member was rejected: 10,000 holds would go to every gateway after each order, and would replace their author's own holds on those hosts.

The log tells executors to check again after a hold or a cancel, by a hash of the target's name. An order for an incident names none, so it counts for every place. This was found only by searching for each reader of a hold's selector.

## Retry

A retry is a mark on the target, and starts nothing. It takes the step out of those that the replicas are told have been tried, and keeps the next step from being admitted. So the new action passes through the same slot as any other, and no rule had to learn about retries. Deleting the step's outcome check would have been shorter, but for a first step that ends the episode, and a cancelled retry would have left no page.

## What it costs

`python -m benchmarks.scale.incidents` folds one log with and without incidents. At a load of 70 to 90 the two differ by less than the noise, in either direction, so the shares below are from a profile of 100 racks of 100 hosts, which all fail and recover.

| Part | Share of the gate's CPU |
|---|---|
| Finding incidents and members, in the commons | 2.5% |
| Reporting failures, in the deciders | 0.6% |
| Reading the failing values, in the shards | 1.6% |

In a replay of the hard storm at the brief's size, which is mostly bad deploys, the values take 1.0 to 1.5% of a gate and the incidents 0.4%. Reading a symptom's values only once a minute gained nothing that could be measured, since nearly every reading is at its onset.

A calm fleet pays for one empty set in each decider's round. Services and tenants pay one insertion into a set for each status, and the reading of their values.

| Fleet that fails, with drains awaiting approval | Keys at the pager before | After |
|---|---|---|
| 1 rack of 10,000 hosts | 1,501 | 1 |
| 400 racks of 100 | 6,001 | 301 |
| 1,000 racks of 10 | 1,501 | 751 |

The history counts a member again only when it has changed and somebody asks: 13 µs a host for the first read, in steps that let the gate go on, and then 7 µs an incident.

On five machines' real processes, which shared six cores, at a load of 75, with one incident of 10,000 hosts:

| Request | Time |
|---|---|
| `GET /v1/incidents` | 6 to 9 ms |
| `GET /v1/incidents/1`, with 10,000 members | 12 to 19 ms |
| `galewatch incidents`, of which 0.25 s is Python's start | 0.55 s |
| `approve --incident`, for 1,515 actions | 0.7 s |
| `hold --incident`, and `release`, which decide 10,000 needs again | 1.4 s and 3.2 s |
| The console's first screen, after signing in | 0.4 s |
| `GET /v1/overview`, which each open console asks for every second | 59 to 187 ms |

The overview was the worst gap, since the gate sent every page to the gateway. It now leaves out those that an incident's page replaces everywhere, which took it from 1,403 to 804 kB. The rest is the unfinished actions, all of which the gate sent at that time.

With 1,000 incidents of ten hosts each, at a load of 110, `GET /v1/incidents` took 9 to 148 ms, the overview 20 to 42 ms, each command about 0.6 s, and the console's first screen 0.15 s.

The pages' review was suspected of the longest rounds when 40,000 hosts recover, since it sorted all of a shared page's sources twice. That was wrong: its longest run was 30 ms, and taking the newest source without sorting made that 25.

## The stored logs

No decision changed. Eight of the 373 logs have an incident, and in those some pages go as the incident's. In 143 logs, 784 lines about pages gained `values` in their details, and nothing else.

## What stands in the way

- A zone's outage is one incident for each rack. Nothing joins racks, so 400 racks that each need an approval send 400 pages.
- Pages that are replaced still count towards the 8,192 that may stand. Beyond that, the overflow page goes as itself.
- Replaced event pages, such as `failed`, stand for an hour, so those of the last hour are all sent at the close.
