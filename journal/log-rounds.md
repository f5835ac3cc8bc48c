# The log pays for rounds, not for entries

## The problem

At Northgale's ordinary load the five log processes were 43% of all CPU, about 1.2 ms for each entry on each member.
The guess was Python's work on each entry.

It was wrong. In a profile of the leader, 77% of samples were in the event loop itself, in `fsync`, in socket writes
and in the disk thread's hand-off, and no line of Raft reached 1%. Going from 1,000 to 5,000 entries a second took the
leader only from 0.93 to 1.02 cores. A follower was scheduled about 1,650 times a second for 225 entries. The cost is
in each round of wake, sync and reply.

All figures come from one shared 32-core virtual machine under a load average of 25 to 55. Runs were alternated.
`experiments/log_rounds/measure.py` applies the same load, and takes these settings.

## Cheaper syncs

3,000-byte appends, 400 of each.

| | CPU | p50 | p99 |
|---|---|---|---|
| `fsync` (kept) | 243 µs | 0.70 ms | 4.3 ms |
| `fdatasync` | 269 µs | 0.78 ms | 4.3 ms |
| `fallocate` first | 221 µs | 0.68 ms | 3.1 ms |
| Written with zeros first | 205 µs | 0.53 ms | 2.2 ms |

Zeros would write every byte twice to save 40 µs.

## Fewer rounds

225 entries a second at random times, three runs each.

| | cores, all five | p50, ms |
|---|---|---|
| A round whenever there is work | 1.02, 1.06, 1.04 | 3.0, 4.1, 3.9 |
| At most every 4 ms | 1.01, 1.07, 0.87 | 6.0, 4.9, 4.5 |
| At most every 8 ms | 0.87, 0.85, 0.65 | 9.4, 9.2, 6.9 |
| 4 ms, and two followers fed every 20 ms | 0.86, 0.90, 0.62 | 5.4, 7.0, 4.1 |
| 4 ms, and two followers fed every 40 ms | 0.87, 0.78, 0.63 | 5.2, 6.6, 4.1 |

The 4 ms gap gains little at this rate. It is there for higher ones: at 1,000 entries a second it took a follower
from 0.43 to 0.23 cores. 8 ms would use up the whole 10 ms that an acknowledgement is allowed.

A commit needs only two followers, so the other two can sync in larger batches. Alone, that would let one slow
follower delay a commit by 40 ms, and make two gates learn of decisions late. So records go to everyone at once, and
so does everything when a commit is 6 ms late. With both safeguards, in four alternated pairs:

| | cores, all five | p99, ms |
|---|---|---|
| All four followers at once | 0.85, 0.78, 0.79, 0.84 | 12.7, 11.8, 14.2, 15.6 |
| Two at once (chosen) | 0.69, 0.61, 0.69, 0.71 | 13.2, 12.8, 16.1, 10.5 |

Leaving news of committed events to ride on the next append saves four messages a round. Its gain was within the
noise.

## One large entry

A 40 MB record cost the leader its place, twice out of two, and 120 MB did too. It was copied about eleven times in
one turn of the event loop, and heartbeats waited. Frames and records are now encoded in one copy, and bulky sends
yield to heartbeats. On the same busy host 40 MB then took 0.55 s and 120 MB 2.0 s, with no election.

## The log alone, on a busy host

These figures were once in the manual, and have not been measured again.

Five log processes and the load, on 4 cores of a virtual machine with one disk. Other jobs held the load average at 68, so the tails
are pessimistic. Each row is one run.

    PYTHONPATH=src:. python experiments/log_rounds/measure.py --rate 225 --bytes 3000 --failovers 5

| entries/s | bytes each | p50 | p99 | cores, all five |
|---|---|---|---|---|
| 225 | 3,000 | 20 ms | 38 ms | 0.36 |
| 5,000 | 120 | 68 ms | 274 ms | 0.84 |

| leader's process | gap in acknowledgements, median of 5 | worst |
|---|---|---|
| Killed | 0.35 s | 0.36 s |
| Frozen | 0.35 s | 0.37 s |
| Terminated | 0.04 s | 0.05 s |

On a whole cluster, a client that waits for each answer sends about 120 requests of events or 48 patches a second, whether or not others are
sending (`experiments/log_rounds/sequential.py`). If it takes over 10 ms between requests, it gets at most 40.
