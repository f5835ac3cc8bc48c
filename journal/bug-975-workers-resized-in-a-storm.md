# Bug 975: a fleet of constant size makes every machine restart its workers

Found in a storm at ten times on 15 machines. Zone after zone went from five workers a machine to six, and one zone's were out for the whole run.

**Cause.** Processes were sized by the catalog, which counts spare slots. The first instance that moves makes it a fifth larger.

**Fix.** Shards, workers and gateways are sized by live series. Running shards and workers change only once the fleet has outgrown them by a quarter,
so a few new services cannot do it either. An undivided machine has no such slack. A fleet that does grow by a quarter in a storm is still resized then.

**Test.** `tests/scale/test_sizing.py`.

**Cost.** A dealer counts its live series once a second. A process may carry a quarter more than it was sized for.

## The numbers that the same run gave

| at ten times, on 8 cores | before | now | why |
|---|---|---|---|
| A member's shards | 6 | 5 | They took 2.8 to 3.6 cores together in the storm, and the member's other processes 3 |
| A machine's workers | 6 | 5 | Five took 0.55 to 0.75 of a core each. Each one more costs 130 MB, and fetches between them grow with the square |
| A machine's gateways | 2 | 1 | Two took 0.55 of a core together, and 270 MB each. A member's were idle |

That storm came in at 3,500,000 events a second, of 6,000,000 offered, so these may be too few for a faster gate.
