# The log at ten times: questions, rounds and work for each write

**The problem.** On fifteen machines at ten times, the leader took 0.7 of a core ordinarily and 0.87 in a storm, and a follower 0.25 and 0.6.
They were to take 0.55 and 0.2, and today's five logs 0.35 together. **None of those goals is met.**

## What the members are asked

Calls a second, counted in every process of `bench ordinary --tls` at a small scale. The fifteen machines each had two workers and two gateways.

| call | 5 machines | 15 |
|---|---|---|
| Frames; patches; workers' reports; marks | 100; 20; 11; 32 | 78; 12; 47; 22 |
| The head, mostly by gateways | 74 | 137 |
| The next entries, by gates and replicas | 206 | 218 |
| Status, and the count of copies with its fan-out. The benchmark's polling causes most | 148 | 215 |
| Who leads | 0 to 34 | 52 |
| Raft's own messages | 400 | 390 |

Two classes grew with load. **Who leads:** once any request had waited 0.1 s, its process asked all five members 40 times a second, so a slow log was
made slower by every process at once. **Rounds:** a storm's round holds 1.5 MB, the door synced at 1 MiB, and the next read of the head then ended the round.

## Each change by itself

Variants of `benchmarks/datapath/log_at_scale.py` ran on four shared cores, at load averages of 40 to 150, side by side unless a row says otherwise.
*Small* is 2,260 writes a second and 5 MB. *Large* is 560 to 800 writes and 25 to 36 MB. Figures are cores.

| change | before | after | measured by |
|---|---|---|---|
| Ask who leads only once the leader has answered nothing for 0.2 s | 1,035 questions | 0 | One client for 5 s, with answers that take 0.3 s, in virtual time |
| The door syncs early at 4 MiB | 44 rounds/s; leader 0.54, followers 0.22 | 25; 0.51, 0.21 | Large, once, in turn |
| … its cost: an acknowledgement's p50; p99 | 38; 67 ms | 48; 79 | |
| A Unix socket to the machine's own log | followers 0.17 | 0.145 | Large, once, with one reader each. A member has two |
| The heap keeps what a sealed segment frees | 3,400 faults/s | 90 | Large, in turn. No gain in CPU showed on this host |
| The leader naps for up to 8 ms while it only collects writes | 0.36, 0.40 | 0.34, 0.38 | Small. Crowded cores batch wake-ups anyway |
| A round's obstacles are checked once | 0.38 | 0.37 | Small, once: within the noise |
| Frames are read in place, and a write is checked once | 0.34, 0.30, 0.33 | 0.32, 0.29, 0.32 | Small |
| Short questions are answered with no task | five logs 0.391, 0.400 | 0.383, 0.390 | `bench ordinary --scale 0.1 --rate 60000` |

Not measured apart: one reading of the clocks for a round, one packet for a gateway's writes of one turn, and less ledger code for a routine record.
All but the last two rows took the leader from 0.40, 0.41 and 0.40 to 0.33, 0.34 and 0.34 under the small load, and today's five logs from 0.48 to 0.46.
On fifteen machines, in one run each, a follower's peak fell from 0.6 to 0.4 and the leader's from 0.87 to 0.80. Ordinarily neither changed much.

The Unix socket replaces certificates with the kernel's word that both ends are one user, who can read the key anyway. Other ports keep TCP: a Unix socket's
buffer is by default capped at about 400 KB, and a gate that is busy for 50 ms at a time would fill it slowly. uvloop silently failed to dial an abstract address,
so the first races fell back to TLS and showed nothing. A test now checks which way was taken.

## Tried, or weighed, and left

| idea | why not |
|---|---|
| Encoding once for all followers | Encoding takes 0.14 ms a MB, and encrypting and sending 0.85. Followers get two different messages, so it would save 2% of the leader |
| TLS writes in pieces that fit the cache | 0.81 to 1.01 ms a MB, against 0.85 to 0.91 |
| Pushing commits to readers | Not built. A reader's call already waits at the member. It would save one wake-up a round for each reader: I guess 0.03 of a core in all |
| No heartbeat for reads between rounds | Not built. I guess 0.03 of a core, and it doubles a read's wait |

## What is left

A write still costs the leader about 210 calls, in a flat profile. My reading is that the number of writes, which a storm hardly raises, is why the leader takes nearly as much
ordinarily as in a storm. The leader was not profiled on the fifteen machines. The way down is fewer entries: 55 workers may append 500 reports a second,
and each patch is an entry of its own. Executors were only measured: about 0.01 of a core each when idle, and 1 ms an action, half of it in the event loop and its sockets.
