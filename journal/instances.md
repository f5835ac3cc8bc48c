# An instance is a slot

## The problem

In 0.5.0 an instance was a service on a host. Twelve pods on two nodes were two instances, a hotfix's pods could not be told from the ones
that they replaced, and a pod that had never started counted as serving. `gone`, successors and pods' aliases were all ways round that.

## Options

| option | verdict |
|---|---|
| Every pod is a variant of its host's series, and the inventory maps hashes to versions | Not built. Each change of state would need a look-up for its version, and a pod that has sent nothing would have no row to count |
| Every pod gets a slot, also those that only telemetry names | Not built. A slot is given by a patch, so telemetry would have to write to the inventory |
| **A listed instance has a slot (service, host, id). A pod that only telemetry names is a number beside the variant** | Chosen. An entry of `hosts` is a slot with no id, so old inventories and frames keep their numbers |

A series' key stayed four names, with the instance beside it, because stored details and waiting facts hold keys.

## Events that leave out a name

Senders that follow the old manual name a service and a host. Once discovery lists instances, none of their events has exactly a series'
names. I first sent these down the path for strays, and guessed that it would do. It cost twenty times as much.

Figures are from `benchmarks/naming.py`: µs and bytes for each event, from JSON Lines to a frame, 120,000 instances, the best of five rounds.
The host was busy (the gauge took 56 ms), and repeated runs differed by up to twice.

| service has | event names | by the strays' path | with a cache of shorthands |
|---|---|---|---|
| `hosts` | service, host | 0.29, 2.3 | 0.29, 2.3 |
| `instances` | all three | 0.35, 2.3 | 0.40, 2.3 |
| `instances` | service, host | 6.5, 11.3 | 0.58, 2.3 |
| `instances` | service, instance | 8.7, 15.3 | 0.54, 2.3 |
| `hosts` | all three: an unlisted pod | 2.8, 22.7 | 1.4, 16.6 |

The frame marks which name was left out, in the pods' column, so such an event reads back as sent with no detail. An unlisted pod's name
must still be stored. Putting both short forms in the main table would have tripled it for every fleet, and that table cannot delete.

With several instances on the host, such an event counts for none, and is reported as unmatched. Counting it for all would let one pod's
errors roll back a deploy.

## A wide service

A patch replaces a whole service, which costs its width: 38 ms for one of 10,000 instances. `updates` names only what changes, and takes
0.4 ms (`benchmarks/patches.py`). Counts by version and readiness are kept as they change.

## The size of a patch

570,000 hosts fit in 16 MiB, and took a gate 55 s, most of it outside the topology. But the topology alone takes 13 µs a host, and a patch
takes effect at one position, so no speed-up bounds the stall. I first allowed 60,000 subjects and 250,000 instances, so that the whole
reference fleet would fit: 60,000 hosts take 0.7 s, and moving every instance of 40,000 services takes the topology 2.7 s. But I had timed only
the topology, and hosts. A model-run stress trial found that new versions for 60,000 services take a gate 12.4 s and then the replicas 9.5 s, and
100,000 new instances 5.4 and 3.5 s. So a patch may name 20,000 services and 60,000 instances.

| ms, by `benchmarks/patches.py` on a busy host | 0.5.0 | now |
|---|---|---|
| An instance moves | 0.30 | 0.27 |
| A new group, among 1,200 | 1.46 | 0.18 |
| One rule is edited | 614 | 8 |
| Checking the placement of 120,000 groups on 200 machines | 739 | 0.27 |

The last is constant in the number of groups: each worker's load is summed when it reports, and the groups are looked at only when those
totals show that some must move.
