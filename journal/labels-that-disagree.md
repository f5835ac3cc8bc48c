# Labels that disagree about the subject

Bugs [512](bug-512-collector-host-blamed.md) and [519](bug-519-own-tenant-charged-to-namespace.md) both blamed the wrong subject, because the rule that the nearest label wins had to guess who wrote a plain label.
These two series have the same names of labels, and `tenant` is the series' own in the first and the scraper's in the second:

    quota_used{tenant="acme", namespace="monitoring", exported_namespace="edge"}
    quota_used{tenant="ops",  namespace="monitoring", exported_namespace="shop"}

| Option | Why not, or why |
|---|---|
| Dispute only when one target shows two tenants | A proxy with one busy customer is still charged wrongly, and so is one whose series go to different gateways. A target that is relabelled also shows two |
| Dispute every such series | It needs no state, but gives up a right action where the log holds the answer |
| Ask the target's `up`, and dispute the rest | **Chosen.** `up` has exactly the labels that the scraper adds, and the manual already asks for it |

None of these was measured: they were compared on the series in `tests/ingest/test_disputes.py`.

A gateway keeps hashes of each `up`'s tenant, host and node labels, for up to 500,000 targets. A disputed series is never kept, so it is read again once its `up` has come.
If an `up` that was consulted changes, all kept series are dropped. The first design kept only "the scraper added this", to need no such step, but it could then never throttle the proxy's customer.
The page waits for the target's third request, since `up` follows its scrape's other series and may be in the next one.

## What is left

- With no `up`, a series whose own tenant is named as the scraper's namespace is taken for the scraper's. That is how a central exporter is usually labelled.
- Just after a scraper begins to add a label, a gateway that gets the series before the new `up` takes that label for the series' own until that `up` reaches it.
- A central exporter's `instance` never disputes a `host`, unless its port is a node exporter's, or it has no port and `up` has both. So a scraper that stamps `host` on other exporters of many hosts is believed, as the policy's `labels` say.

## What settles each dispute

A dispute pages at once for an alert, a log record or a series with no `job`, and otherwise at its target's third request.

| The series has | It is settled if |
|---|---|
| `tenant` beside another `exported_namespace` | Its target's `up` is sent. If that has the `tenant`, the scraper added it and the namespace wins. If not, the tenant wins. With no `up`, a tenant named as the scraper's own `namespace` is taken for the scraper's |
| `host` and `node` that are two hosts of the inventory | `up` has only one of them. The other wins |
| `host` or `node` beside the `instance` of another host's node exporter (port 9100) | `up` lacks that `host` or `node`, which then wins |
| `host` or `node` beside an `instance` that is another host's name, with no port | `up` lacks that `host` or `node`, or is not sent. That label then wins |
| `host` or `node` that is neither the scraper's host nor that of its `exported_node` or `exported_instance` | `up` has it. The `exported_` label wins |
| `host.name` beside a `k8s.node.name`, `instance`, `service.instance.id` or `server.address` of another host | The other label is the point's own, or names a receiver's target. A point's `server.address` is whom it calls, and is ignored |
| A Collector's `host.name`, and a target whose address the inventory lacks | You add that address as an alias, or send `k8s.node.name`. If every Collector scrapes only its own host, as by a container's name, set `labels.address` to `[]` |

## Finer rules

The manual leaves these details out. They describe 0.10.0.

Each machine knows only the `up` series that it was sent itself. An `up` tells only of the series that have its labels. A series with a new label waits for its target's next `up`.
If a scraper restarts and stops adding a label, series that have that label and value themselves are disputed for ten minutes.

An `instance` that is another host disputes `host` or `node`, unless `up` shows that the exporter wrote those itself.

A disputed fact pages too, but is stored for both subjects, and so is its end. So a look-alike holds even at a gateway that has just started, and has heard no `up`.
