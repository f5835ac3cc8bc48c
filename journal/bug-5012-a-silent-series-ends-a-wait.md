# Bug 5012: `wait_for` let the next drain go when the sick system fell silent

**Found by** two model-run testers, one of them with a real Prometheus. A site had two Ceph clusters. After the first drain one stopped answering, and the second node was drained 3 s later, with no page. A stale marker, NaN and plain silence all did it, even after bad samples, and so did `max(ceph_health_status)`.

**Cause.** A series that ends while it is clear is forgotten. That suits a host's disks, whose question is whether a fault has gone. A wait asks the opposite, whether everything is well, and the remaining series answered for the one that had gone.

| Option | Result |
|---|---|
| Remember only series whose last sample was bad | Not built. Ceph's manager stops answering before it reports anything. |
| A site's rows always owe a healthy run | Not built. It is a new rule in C, and the rules of succession assume that a debtor once fired. |
| The commons notes how many series there were when an action began | Not built. It misses a system that fell silent before the first drain. |
| A roster of each site's series, in `evidence/rosters.py` | Chosen. |

A series stays on the roster until it returns, a new series of its family takes its place, or it is retracted. One newcomer replaces one series. A query's aggregate now carries the count that a host's does, and the roster keeps the highest. A rise must last `unknown_after_s` before it is awaited, or each rolling restart of an exporter would look like a loss. An edit of the signal passes the absent series on. Snapshots gain a field, which is empty in older ones.

**Tests.** `tests/evidence/test_absence.py`. Its seeded test mixes two sites, silences, replays, edits, retractions and restarts, and ends by requiring every undo and every wait to go through.

**Cost.** A system that is removed for good, or a scale-in under a site's aggregate, holds the site's drains and pages `lost` until someone retracts. The log cannot tell those from a failure. A site's aggregating query asks two more questions of its selector. The roster is read once a round, which took 59 µs of CPU for two series and 248 µs for 200, at a load average of 106. Series that had gone before the upgrade are not known.
