# Whose series is it, and is it a reading?

Trials with real senders drained a healthy host for what an exporter on it reported, missed a bad deploy because an SDK called its pod a host,
and undrained faulty hosts when someone paused a Grafana rule. Each decoder had taken a label or a status at its word.

## Whose labels

One rule replaced the special cases: what a series says of itself outranks what its sender adds. Prometheus marks the former with `exported_`,
and OTLP puts it on the point and not the resource.

| If the series' own label names nothing known | |
|---|---|
| Fall back to the sender's label | That is the fault again, for every host that is not in the inventory yet |
| **Leave it unmatched, and page** | Chosen. The price: a NUMA `node="0"`, scraped from a target that has a `node`, needs one line of policy |

There are two exceptions. An unknown `exported_instance` does not outrank `host`, since SDKs put a random id there. And `host.name` is passed over
when it is the pod's name. For an instance, any unknown `host.name` beside a pod is passed over too, since a wrong host there only leaves it unmatched.

## Grafana

0.5.0 listed the reasons that mean "not evaluated", and had two. Grafana's source has seven, and none of them is a verdict. So any reason now means unknown.
This was checked against Grafana's documentation and source, and not against a running Grafana.

## Delta counters

An SDK sends nothing for an interval with nothing to count, so three bursts far apart looked like three in a row.

| Option | |
|---|---|
| The gateway remembers where each series' last interval ended | Behind a load balancer it sees a fifth of them, and would invent zeros |
| **A row for each point's start, which the fold reads as zero unless a point ended there** | Chosen. It doubles such a counter's rows |

A gap is one zero, however long. It may be an export that was lost, and three zeros would be a recovery that nobody measured.

## Recording rules without a colon

A rule that keeps `job` and `instance` looks like a scrape, and one that runs faster than the scrape made a run out of one reading.

| Option | |
|---|---|
| Treat all of Prometheus's input as rules | Every action on a 1 s scrape waits 30 s |
| Prometheus's metadata, which lists what was scraped | It first comes after a minute, and leaves out metrics with no `TYPE` line |
| One timestamp on many targets | Any script that writes a batch does that |
| **A beat that holds to the millisecond, and is not that of the target's `up`, or is shared by several targets** | Chosen |

My first version took one sample without its `up` for a rule. But `up` comes last in a scrape, and so often in the next request, and the fold never
forgets that a series is a rule. It now takes two samples on one beat. A test with a real Prometheus has such a rule. A single target without `up` still cannot be told.

## A file sent twice

`galewatch send` names its producer after a hash of the events. The log already stores a producer's batch once, so that needed no new state,
and an interrupted run now resumes.

## Unmatched names

One table of 1,000 served all signals, so a crowd of pods hid a misspelt host. Each signal now has 10,000, in order of last hearing. Plain eviction of the oldest
would hide a whole unmatched fleet, since no name would stay long enough to page. So a full table drops the silent, and only ten others a second.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

An OTLP point's attribute beats its resource's. A Collector's scrape target is its `server.address`. An SDK's `host.name` that is really its pod's name gives way to that pod's node, and a ServiceMonitor's `service` to its `pod`.

A job that scrapes pods through a Kubernetes Service adds that Service's name as `service`. If the series' address is a listed instance in the same namespace, that instance decides, unless the signal is a service's and the inventory has a service of that name.
