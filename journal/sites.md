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
