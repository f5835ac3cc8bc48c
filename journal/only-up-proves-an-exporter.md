# Only `up` proves which exporter speaks

Bugs 363, 359, 511, 2237, 2381, 2690, 3004 and 2402. This reverses [What only `up` can tell](senders-with-no-up.md), whose patch it takes in.

## The problem

That entry shows two stories with the same samples for each of the first four bugs. An exporter that moved looks like a second one, an alert that ended like one whose exporter is down, and a central exporter like three scrapers.
0.9.0 guessed between them. It looked through the whole fleet for a host with two exporters, and counted how many hosts a target had named. The first second exporter of a fleet still undrained a faulty host.

## The rule

**Only Prometheus's `up` proves that an exporter moved, answers, or reports on other hosts.** Without it nothing is cleared or blamed, and the page says to send `up`.
`native/succession.h` has the rule for samples and facts, and `ingest/disputes.py` for labels.

| Case | Now |
|---|---|
| A new address, and the old one's `up` was never heard | Not followed, unless the policy says `follow_exporters: always`. An `up` that says otherwise outranks that |
| A series with no `job` | Its address labels are its target, of which no `up` is ever heard. A device's series may still change its workload |
| An alert resolves, and its target's `up` was never heard | It has not ended |
| A good scrape follows a failed one | The failure counts for `unknown_after_s`, since the good one may be another exporter's at that address |
| A fact names two hosts, and no `up` tells which | Both are held |
| cAdvisor's `id` and `name` change | They name one life of a container, so the new series replaces the old |

The search for second exporters is gone, with its two flags in each row and its part of the fleet's survey. So is the count of hosts.

## What was tried

| Option | Result |
|---|---|
| The trial patch: follow every move in the table, and let `up` refuse | It broke 4 tests of an idle GPU's series, since "follows every move" had also meant "is of an instance". The policy now has three values |
| Take an alert as unproven whenever its own `up` is unheard | It broke 10 tests of fleets in which all of many agents at one address answer. There the log has the proof, so it counts |
| Send a disputed fact to both hosts, and a settled one to one | Not built. A gateway that has heard `up` would end the fact for one host, and the other would be held for ever. So a value that holds nothing back always goes to both |
| Ignore `name` everywhere | Not built. It also tells systemd's units apart. It is ignored only beside `id`, `container` and a pod |

A property test of announcements met an older fault on the way: a retraction that only let a silent series off its debt was not announced.

## A host that dies just before an edit

If an edit changes a heartbeat's metric, a host that never sends the new one may be dead, left out on purpose, or not yet upgraded. So it cannot be fenced, and 0.9.0 said nothing.
The new table already kept when each host was last heard. `unheard SIGNAL` now pages from `silent_for_s` after that, until the host is heard, leaves, or a day has passed.

## Tests

- `tests/evidence/test_exporters.py` draws true histories, and leaves out the `up` of any exporters. Nothing ends while its true owner is bad.
- `tests/ingest/test_central_exporters.py` draws up to five scrapers and central exporters. A series blames the right host or pages, and one whose `up` proves it always blames.
- `tests/gateway/test_ups_across_edits.py` starts and ends a fact at gateways that have and have not heard `up`. A model-run tester added two tenants to its two hosts, and found that the rule holds for them.

## The cost

- Without `up`, each repaired host whose exporter has moved pages, and an alert with `job` and `instance` never ends by itself. Queries and OTLP SDKs have no `up`, so they need `follow_exporters: always`.
- A central exporter's query must leave out its `instance`.
- After a failed scrape, an alert ends `unknown_after_s` later than it did.
- A fact that names two hosts is stored twice while it holds nothing back.
- If no label ties an alert to its own `up`, a neighbour's failed scrape still holds its undo, and pages.

## Whose `up` it is

The manual leaves these details out. They describe 0.10.0.

Targets may share a `job` and `instance`. A series then goes by the `up` that names its host, or else its pod, tenant, service or site.
A scraper's place is named by `cluster`, `k8s.cluster.name`, `prometheus`, `region`, `datacenter`, `dc`, `site`, `env` and `environment`. An alert with none of those goes by an `up` that has just its own other labels, apart from `severity` and devices.
If no `up` is its own, it goes by all at its address. If there are more than about ten, or they come faster than a few a second, any one's failed scrape holds its alert until none has failed for `unknown_after_s`.

For an alert from an HA pair with replica labels, it is enough that one server reaches the exporter for `resolved_for_s`. When an exporter moves, bad samples from both addresses can make one run, and the time to the new series' start goes by its samples' own dates.
