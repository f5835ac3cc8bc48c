# One table for succession, which reads `up`

**Problem.** Whether a new series is an old one at another address was guessed from timing, once for samples and again for facts. That area has had about 52 bugs, 12 of them from fixes.
[363](bug-363-another-exporter-paid.md), [359](bug-359-failed-scrape-drops-fact.md) and [511](bug-511-alert-blip-ends-look-alike.md) stayed open, since their samples are those of a move or of a test's end.
But the log held the answer: Prometheus sends `up` for as long as an address is a target.

**Design.** `native/succession.h` answers same, other or unsure. Samples and facts each supply what they know, and only same ends anything. What counts as carrying on still differs:
a fact must be repeated, and a sample must only begin in time. A gateway stores a hash of each row's target, and a series that owes or holds keeps what its target's `up` has said.

| option | why, or why not |
|---|---|
| The gateway marks a stale marker as a failed scrape | A target's series and its `up` may reach different machines, and a failed target is later removed |
| Route only `up` = 0 | The successor's first sample may come before it. An exporter that answers but has lost the series would pass for moved |
| Every fold keeps a table of all targets | It grows with the fleet's pods, so it needs a limit and a ration |
| Spare bits of `kinship` | There are 17, too few to match 100,000 targets |
| **A column of targets, and state in the series that need it** | Chosen. Shards store it with the series, so no layout changes a result |

Only the last was built. A first thought was that a new series beside a failed target is always another exporter. That would leave every rebooted host to a person: its pod's old address
fails until discovery drops it. So the answer is unsure while the old target lasts, and other only once both have been targets for `unknown_after_s`, the limit that second exporters already had.

**Cost.** Exporters that take turns under different `instance` labels now page. After a scraper's restart, which writes no stale markers, a move waits up to `unknown_after_s`.
Every shard and worker is dealt every `up`, at 52 bytes each. Rows of hosts and tenants take 40 bytes more. 0.8.0 skips the new column.

Remote write was decoded, framed and folded in one process, with two signals and `up` for each host, at a load average of 30 to 35. Each figure is the median of seven scrapes in one run.
"Before" is the commit before this change. It was not timed on a cluster, or beside 0.8.0.

| hosts | firing | CPU µs a sample, before | after | stored bytes a sample, before | after |
|---|---|---|---|---|---|
| 50 | 0 | 33 | 30 | 18 | 22 |
| 10,000 | 0 | 5.2 | 5.2 | 13 | 17 |
| 10,000 | 1,000 | 4.3 | 8.6 | 13 | 17 |

**Tests.** `tests/evidence/test_exporters.py`. Its seeded test draws exporters with true identities, which move or die beside another, and then delays, repeats and relabels what one or two servers send.
The checker knows no stale markers or `up`, so it does not judge this rule.

## Shared addresses

The guess that a job and an address name one exporter was wrong: see [2380](bug-2380-one-address-for-many-hosts-stalls-the-gates.md) and [2381](bug-2381-anothers-exporter-holds-an-undo.md).

| option | why, or why not |
|---|---|
| Hash the host into the target | An exporter that reports on other hosts has an `up` without their names, so 363 and 511 would return for it |
| Do so only for loopback addresses | Containers share names such as `node-exporter:9100` too |
| Listen only for the owner's `up` once that is heard | Built. An `up` that was relabelled at the same address then went unheard, and a second exporter paid the debt |
| Let any good scrape cancel a failed one | A flapping exporter may never fire its alert again |
| **Leave out those heard beside the owner's, and all others once there are many** | Chosen. One server's unbroken run vouches for its twin alone |

An owner has 17 bits, so two hosts at one address are confused once in 131,071 pairs. Their outages then hold each other's alerts.

**Cost.** Rows of hosts and tenants take 32 more bytes, and a dealt row with labels 4. Below, `up` alone was encoded, decoded and folded in one process, with three hosts under test, at a load average of about 20.
Each figure is the median of seven scrapes in one run. "Before" is without this change. It was not timed beside 0.8.0.

| targets | CPU µs an `up`, before | after | stored bytes, before | after |
|---|---|---|---|---|
| 50 | 116 | 155 | 16 | 19 |
| 3,000 | 23 | 23 | 9 | 12 |
| 3,000 at one address | 69 | 29 | 4 | 11 |
