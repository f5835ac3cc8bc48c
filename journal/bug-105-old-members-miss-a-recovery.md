# 105. Old members do not stand down if the recovery kept other machines than those they started with

Found by a model-run tester of suspected losses.

**How it showed.** A cluster of ten was recovered onto its five workers, or onto two replacements. The old members came back,
stayed ready, and both clusters drained one host.

**Cause.** A supervisor asked only the log members in the `cluster.json` of its own start.

**Fix.** The gateway keeps the log's whole list of machines in `DATA/roster.json`, and the supervisor follows that file. A log
member asks every machine on it. The same change fixes [119](bug-119-drill-at-a-retired-address.md).

**Test.** `tests/system/test_peers.py`. Both of the tester's scripts pass.

**Cost.** Each log member makes one small call a second to every machine, where it made four. Not timed. `roster.json` has a new layout,
and an old one is ignored until the gateway rewrites it, a second after it starts.
