# A slow part beside a dead one

The goal: a slow leader, shard, dealer or worker is no worse than the same one dead.

`benchmarks/faults/slow.py` strikes the leader's machine, or one process on it, 12 s before a storm. A starved part runs for 10% of the time, and a crawling one for 2%. A dead process is killed
whenever it is started. All runs had two shards and two workers on each of five machines, `--scale 0.5 --duration 40`, and six cores of a shared host. The gauge was 35 to 73 ms.
Each row is one run, with about 600 required actions. Every run kept every promise and missed none. Times are p99, in seconds.

| part | fault | seed | load | to a decision | events' acknowledgement | patches' | that machine shows decisions later by |
|---|---|---|---|---|---|---|---|
| Leader, before the fixes | Starved | 11102 | 43 | **16.6** | **19.0** | **34.7** | 3.71 |
| Leader | Starved | 11102 | 74 | 3.49 | 0.97 | 2.36 | 1.17 |
| Leader | Dead | 11102 | 70 | 3.06 | 0.13 | 0.46 | |
| Shard, before the fixes | Starved | 11102 | 36 | 2.76 | 0.07 | 0.37 | **1.47** |
| Shard, before the fixes | Crawling | 11102 | 52 | 2.64 | 0.06 | 0.32 | **1.48** |
| Shard | Crawling | 11102 | 95 | 2.78 | 0.09 | 0.28 | 0.10 |
| Shard | Dead | 11102 | 87 | 2.86 | 0.11 | 0.30 | 0.09 |
| Worker | Crawling | 11102 | 141 | 3.06 | 0.16 | 0.73 | 0.12 |
| Worker | Dead | 11102 | 91 | 2.72 | 0.16 | 0.53 | 0.11 |
| Dealer | Crawling | 11102 | 99 | 3.70 | 0.06 | 0.24 | 0.16 |
| Dealer | Dead | 11102 | 117 | 2.89 | 0.13 | 0.42 | 0.13 |
| Dealer | Starved | 11108 | 95 | 3.00 | 0.20 | 0.65 | **1.42** |
| Dealer | Crawling | 11108 | 98 | 2.74 | 0.18 | 0.76 | 0.19 |
| Dealer | Dead | 11108 | 89 | 2.95 | 0.15 | 0.38 | 0.11 |
| Leader's log | Starved | 11108 | 123 | 2.65 | 0.89 | 3.86 | 0.52 |
| Leader's log | Dead | 11108 | 130 | 2.59 | 0.27 | 0.86 | 0.13 |
| Leader, moving a lone producer after 10 s | 25 Mbit/s | 11102 | 88 | **9.98** | 7.46 | 4.02 | 1.56 |
| Leader | 25 Mbit/s | 11102 | 82 | **7.08** | 4.72 | 4.82 | 1.15 |

The fixes are those of bugs [1110](bug-1110-senders-stay-with-a-starved-machine.md) and [1111](bug-1111-reads-wait-for-a-lagging-gate.md). A slow shard meets only the second.
I added crawling because a shard needs only 7% of a core at this size.

**A starved leader is still worse than a dead one.** It gives way only after 4 s of lateness, so that a busy host does not move the lead, where a dead one is replaced within a second.
Its readers also stay with it.

**So is a narrow one.** Its link fills only when the storm begins, so the lead and its senders move during the storm, whereas the dead one was replaced 12 s before it.

**A gate that falls behind during the storm** holds its readers for a second before they leave it. That is the likely cause of the starved dealer's 1.42 s. The crawling one was left before the storm.

Three more runs were void: I copied the source in the middle of a pull, and no cluster started. With no fault, at `--scale 0.25` and seed 11101, p99 to a decision was 2.24 s.
The six runs of a shard, worker or dealer with seed 11102 after the fixes also had [a window of patches](twice-the-load.md#a-window-of-patches), which was not kept. The struck machine refused no patch in them.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

A producer gets one 503, so that it tries another machine, if this one is short of processor time and kept it waiting. So it may, once a minute at most, if its batches take over 0.25 s to arrive. A sender with no `producer` is served and told `Connection: close` instead, so that a load balancer can move it.
