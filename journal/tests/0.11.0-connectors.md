# Testing the clients and connectors for 0.11.0

A model-run tester read the client, the decoders, discovery, queries, the runner and the receivers, and tried the likeliest faults on five real machines on one crowded host. The code was that of `5f09f27e`, just after 0.10.0. Nothing here is a claim about speed.

## Finds

Each failed at least twice, and passed with its trigger left out. Some further variants ran only once. All causes were read.

| Where | Bugs |
|---|---|
| Prometheus discovery keeps a host that was renamed or dropped | [5227](../bug-5227-unlisted-hosts-are-power-cycled.md), [5230](../bug-5230-a-respelt-host-escapes-its-hold.md) |
| Plain events skip what labelled series get | [5220](../bug-5220-json-lines-escape-match.md), [5223](../bug-5223-renamed-metrics-mix-in-json-lines.md), [5224](../bug-5224-json-lines-ignore-aliases.md), [5226](../bug-5226-subject-fields-are-no-labels.md) |
| Queries | [5221](../bug-5221-a-large-answer-loses-its-tail.md), [5228](../bug-5228-match-hides-up.md) |
| The Python client | [5225](../bug-5225-a-batch-rejected-for-its-site-is-stored.md) |
| The runner | [5222](../bug-5222-work-that-outlives-its-script.md) |
| Pages | [5229](../bug-5229-one-sites-unmatched-page-hides-anothers.md) |

Four share one cause: JSON Lines have a path of their own, and each rule about labels was added only to the other.

## What held

- For two minutes, 120 Python producers sent to three sites while one or two machines at a time were killed or paused. Calls were cancelled 2,449 times, and producers were resumed by name. The tester's own checker found all 107,714 events once, in order, at their site and at their acknowledged positions. A follower saw the log's 40 decisions, and the webhook's 40 calls alternated. No link was cut in this run.
- A vetoed or held host that was known by its address kept its id when it was given a name, and was not drained.
- A look-alike held when it was stated under an alias, and when its host was renamed during a held loss.

## Earlier leads

| Lead | Result |
|---|---|
| One site's `unmatched` page hides another's | It does: [5229](../bug-5229-one-sites-unmatched-page-hides-anothers.md) |
| A team's own receiver | Receivers for two teams and for one site got just their own pages, and the resolves |
| `deploy REASON` pages in shadow | No page in 75 s for a lone failing canary. There was no live control |
| A new node reuses a dead one's address | Only read. The ready node gets the address, and neither does while both are unready |
| Each Ceph has its own `cluster` label | Only read. `wait_for` should block, or meet the known bug about a series' own `cluster` label |

## Left

- A redated replay may satisfy `wait_for`. `fast_clock` has no site in its key.
- The plain `match` setting is no edit for a gateway's basis, so the old one may apply just after the answer.
- A patch or a `PUT` that gets 400 for an unknown site may apply later, as in [5225](../bug-5225-a-batch-rejected-for-its-site-is-stored.md).
- A renamed host probably starts afresh under `rate` and `hold_down` rules.
- A query's element with over 256 labels is probably dropped in silence, as in [5221](../bug-5221-a-large-answer-loses-its-tail.md).
- A notice or a `failed` page about a target that has just left the inventory may match no team.
- Not run: a real Kubernetes or Alertmanager, variants of input files, partitions, and large or fast-changing fleets.
