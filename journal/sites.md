# Sites

**Decision.** A site is a prefix of ids. The settings `inventory`, `prometheus`, `actuator` and `match` are the site whose prefix is empty, and go through the same code.

## Which site a subject belongs to

Once a site has been set, every id that begins with its prefix is its own, for ever. Its subjects carry the hidden label `galewatch.io/site`, from which each slice derives `topology.sites`. So a shard or a worker needs no settings to tell a subject's site.

| Rejected | Why |
|---|---|
| The label `site` alone | Fleets already have labels of that name, and an upgrade must not split them. |
| The prefix alone, with no record of which sites exist | `shop/api` is a namespace's service, and `east/api` is a site's. |
| Freeing a prefix when its site is unset | Its subjects would pass to the site with no name, and so to the wrong actuator. |
| Telling two stores apart by their credentials | The log never holds credentials, so the gate could not check that. |

## What each site has for itself

- **A follower.** Each named site has five candidates, one in each zone, chosen by a hash of its name. A follower asks a gate for its own site's inventory only. A machine reports the reads of all its sources in one record.
- **Queries and their ends.** The row that ends an answer carries its site, so an empty answer clears only that site's series.
- **Silence.** `blind`, `query` and the clock of heartbeats are kept for each site.
- **Causes.** A fault explains another only within a site, and "the whole fleet" is a site.
- **An actuator,** with its own limit on calls, so that a slow one holds up no other.

## Tests

`tests/sites/test_isolation.py` runs each seed twice. One site has the same story in both runs, while the others have different faults, outages, orders and restarts. That site's actions must be the same, to the second. It found that the implied cap on a kind that takes hosts out tied sites together, so each site now has its own.

The simulator's scope `sites` has real replicas. Every decision needs a fault of its own target, and every fault at the calm site must get its action in good time.

`tests/sites/test_two_real_sites.py` runs two real control planes and two real Prometheuses with the same names, and freezes one site.

## Cost

`python -m benchmarks.sites`, with five machines on four shared cores of a busy host. Every source is a file, and no telemetry flows.

| | 200 sites of 2,000 services | 1,000 sites of 10 |
|---|---|---|
| Setting them all, one after another, until all are listed | 92 s | 71 s |
| `settings set` for one more, until it is listed | 2.0 s | 2.2 s |
| From hot samples to a finished drain | 0.3 s | 0.3 s |
| `GET /v1/sites`, `/v1/status` or `/metrics` | under 0.1 s | under 0.1 s |
| `status` | 0.8 s | 1.2 s |
| `doctor` | 0.6 s | 0.7 s |
| Sites that one machine follows | 23 to 52 | 188 to 206 |
| CPU of all five machines, when idle | 0.7 cores | 1.1 cores |
| Their memory | 8.0 GiB | 2.9 GiB |

All sites share one webhook. `doctor` took 4.8 s, and swamped it, until each machine probed a shared URL only once.

## Short names

A notice or a fact that names `cart` waits in the partition of `cart`. If `shop/cart` then joined, it was lost with no page (bug 3262). It cannot be taken as evidence, since it may be about `blog/cart`.

Now every shard keeps a copy. When `shop/cart` joins, a notice of another version than the listed one becomes a hole in its timeline, and a fact that would hold an action back becomes a doubt. Both page if they hold something back. `east/cart` does the same for `east/shop/cart` only.
The cost is that such events about unlisted services go to every shard. If the room of copies overflows, every service with a namespace that joins in the next 15 minutes is held back in that way.

## What a model-run tester found

A tester that had written none of this used it from the manual, on five real machines with two shards, two deciders and two workers each. The host's load was 50 to 140 throughout.

| Tried | Result |
|---|---|
| Four sites with the same names, fed by JSON Lines, OTLP, alerts and one shared real Prometheus. A source that forges both site labels. Whole ids sent to the wrong site, and to none | Held. Each fault was acted on at its own site, by its own webhook. A fact and a deploy notice counted only at theirs. |
| Four real Prometheuses that send by remote write, and name hosts by their aliases: with `?site=`, with an external label, with both in conflict, and with neither | Held. Three hosts were acted on, each at its own site, and the conflict reached none. |
| An unknown, empty or doubled `?site=` | Held, with 400. |
| A site unset under a fault, the leader killed, and the site set again | Held. The action waited, paged, and ran afterwards. |
| One site's source broken and the Prometheus killed, then all five machines restarted | Held. The drain there waited, and two other sites' drains ran. |
| 600 actions on a webhook that never answers | Held. Another site's action took 1.8 s from its samples, against 1.6 s before. |
| 500 sites whose sources and Prometheuses accept and never answer, after the fixes below | Held. The healthy site's action took 2.1 s from pushed samples and 5.7 s from a query, against 1.9 s and 5.1 s before, and much the same while they were being set. Just after the leader was killed the query's took 14 s. `status` printed 130 kB. |
| Refusals of a twin, a taken prefix, a shared store with no `match`, and unknown fields | Held, but for 3331. |

| Bug | What happened | Cause, and the fix |
|---|---|---|
| 3330 | Under the default policy, one site's faults filled the fleet's budget and held up every other site. Under the starter policy, which has no budget for racks, 15% of the fleet could be the whole of one site. | The budgets were `per: fleet`. They are `per: site` now, as are the cookbook's but for the one that reboots one host at a time. The site with no name is called `the fleet`, so a fleet without sites keeps its pages' keys. The cost is that a site of under seven hosts gets no drain by default, as a fleet of that size never has. An `at_least` would have let 1,000 small sites lose far more than 15%. |
| 3331 | A site with `cluster=~west\|re` could share a store with one that has `cluster=west`. A query such as `max by (host)` drops the label, so west's heat would count at both. `/etc/./a` also passed for another source than `/etc/a`. | Matchers were compared as texts. The first fix tried each on the values that the other site fixes, and left 3338. |
| 3338 | Matches that only overlap, such as `cluster=a` and `region=b`, could share a store, and a series with both labels counted at both sites. | The check looked for proof of overlap. It now wants proof of the opposite: one label on which the two exclude each other. The cost is that two intricate regexes are refused even if they never meet. |
| 3332 | While 650 other sites were being set, the healthy site's answers were dropped again and again. | Any site's setting outdates every write on its way, and the poller gave up at once. It now reads the same answer again under the new names, for up to 10 s. |
| 3333 | One store that hangs could take all 2,048 of a gateway's connections for queries, and 256 names that hang all its lookups. This was found by reading, after the run above. | Each server now has that limit to itself, within 24,576 in all, and 4,096 names may hang. |
| 3334 | Columns sent with `?site=east` could hold west's series. | They get 400. Reading the names of every batch took 152 ns an event, against 12 with no check, so a gateway remembers each series' site: 14 ns. |
| 3335 | The inventory given to `init` could put a subject at a site by the hidden label. | The founding strips it, as every later edit does. |
| 3336 | The page for a notice under a short name said that it "was lost". | The hole keeps the short name, and the page gives it. |
| 3337 | `why` showed the hidden label, and unsetting a misspelt site said that its actions now wait. | Both say what is so. |

### JSON Lines at a site

Once any site had a name, every line was decoded in Python to be given its whole id. Now one pass in C copies a body of plain lines with the prefix inserted or, for the site with no name, checks that no name begins with a site's. The usual reader then takes the result. A body with any other line, such as one with labels, still goes to Python whole.

| CPU time for an event, in a body of 2,000 | Before | Now |
|---|---|---|
| No named site exists | 91 ns | 91 ns |
| To the site with no name | 587 ns | 153 ns |
| With `?site=` | 634 ns | 165 ns |

Adding the prefix inside the reader would save the second parse, about 65 ns. It was not tried, since the reader hands some lines back to Python, and those would then need the rule a second time.
