# 393. A restore drill at a removed worker's address stood all of production down for good

Found by a model-run tester of the operator's tools. It is the third bug in standing down, after
[105](bug-105-old-members-miss-a-recovery.md) and [119](bug-119-drill-at-a-retired-address.md).

**How it showed.** A drill ran on a removed worker's hardware. Members that were upgraded from 0.6.0 stood down. So did one that
had missed the removal and started first, and it then took the other four with it.

**Cause.** Standing down was an irreversible step, taken on whatever list was at hand after 4 s, and peers took it on trust.

**Fix.** The timer and the trust are gone. A supervisor keeps one *sighting*: a later generation, the machine at whose address it
answered, and the index of the list that had that machine. Members pass it on, and each judges it by the newest list that it hears.

- The folder's list has no index, so it makes no sighting. `roster.json` is written only from the head of the log.
- A sighting counts if the machine gave the listed name, or once a majority of the members have shown their lists. Until then it is a trouble.
- A newer list without that machine refutes it, even after a restart, and the member takes part again.

A removal or replacement is answered only once three members' `roster.json` lacks the machine. Before, all five could stop within the second after it, with no list
that refuted a drill at that address. Now any majority has one.

**Tests.** `tests/system/test_peers.py`. Five parts of the fix were taken out in turn, and each time a test there failed: the folder's list, the listed name, refutation,
machines that never answered, and the wait at a removal. Both of the tester's scripts pass, the first also one machine at a time.

**Cost.** A member with no majority in reach does not stand down for a recovered machine of another name, nor does one that has never
had a `roster.json` and hears none. Neither can act meanwhile. Not timed.
A removal takes up to a second longer. It gets 503, though it has taken effect, while fewer than three members have a gateway and room to write their list.
