# What a change of the inventory costs

The goal: at 100 changes a second, each its own PATCH, CPU within 10% of a fleet that stands still. **It is missed: 40% more.**
At 1,000 a second the acknowledgement misses its 100 ms too.

Figures are medians of three runs of `galewatch bench ordinary --churn N` on 32 quiet cores, with the clusters of one row
side by side. The two sets are not comparable: the first ran three clusters for 30 s, and the second two for 25 s.

| | cores: still | 100/s | 1,000/s | ack p50, p99 at 100/s | at 1,000/s | median to a decision, still |
|---|---|---|---|---|---|---|
| Before | 2.47 | 3.54 | 8.2 | 21, 87 ms | 67, 429 ms | 0.11 s (0.11-0.17) |
| A, B, C, D and E | 2.41 | 3.32 | 8.3 | 41, 106 ms | 70, 288 ms | 0.33 s (0.15-0.33) |
| Before, second set | 2.35 | 3.35 | | 18, 81 ms | | 0.09 s |
| **A, D, E and F** | 2.20 | 3.07 | | 31, 75 ms | | 0.09 s |

The last row's range at 100 a second (3.06-3.15) lies below the one before (3.19-3.55). For the still fleet they overlap.
Reasoner calls were within 2% of the still fleet's in each row, and machines were always ready. The p99 to a decision is the
slowest one or two of about 100 actions, and went from 1.6 to 3.8 s in one configuration, so these runs cannot show it within 10%.

## Options

They were not measured one at a time in a cluster, except as the rows above separate them.

| | | verdict |
|---|---|---|
| A | A steady stream of changes waits for the gate's next pass. A lone change, or a sender that awaits each answer, still hurries it | Kept. It replaces bursts, which formed at one gateway while senders use five |
| B | A kind of log entry that waits 15 ms for another's round, and spreads as events do | Dropped. The logs used 27-28 CPU-seconds with it and 26-30 without. While events flow, records already ride on their rounds |
| C | Passes 40 ms apart, not 25 | Dropped. With E it took gates and replicas from 32 CPU-seconds to 27, but decisions were later, and with B the acknowledgement missed 100 ms |
| D | Closing an epoch without a copy of the catalog, a call for each slot, or NumPy's lazy import of `ma` | Kept. From 180 ms for the first to 34, both under a profiler |
| E | An ordinary pass's events go to the worker unpacked | Kept. 26 µs for 2,400 rows, against 99, in 2.7 times the bytes |
| F | One compressor and decompressor for each thread | Kept. 2 µs to decompress a patch, against 13. It was 3% of a gate at 1,000 a second |

## What limits it

I guessed that messages and wake-ups were most of the cost, as they are for events. They are the smaller part. A change adds
8.7 ms of CPU across the cluster, and the goal allows 2.2:

| | ms | |
|---|---|---|
| Five gates | 4.0 | At 1,000 a second, half of a gate's samples are in the fold. Of those, 45% are the edit, and 20% recount the needs that it touched |
| Five workers | 1.9 | Each applies the patch to a world of its own |
| Gateways | 2.4 | One HTTP request and two calls, and all five follow the new names |
| Logs | 0.4 | |

Ten processes each apply every patch in Python, at about 0.2 ms. That alone is nearly the whole allowance, and no one function
has more than a fifth of it. So scheduling cannot reach the goal. What might, none of it tried:

- Apply a patch once on each machine, in tables that the gate and the worker share, or apply it in C.
- Recount only the needs whose level a patch can change.
- Several changes in one record and one call. Senders can do so already, with several items in one PATCH.

At 1,000 a second a gate uses 0.8 of a core, so any pause leaves a queue that drains slowly. A catalog that grows takes 47 ms
(under a profiler), packing the world for a seal 25 ms, and a gateway's new index after an epoch 150 ms on a thread. None of
those was shortened, and their shares of the p99 were not measured.

## Single edits

These figures were once in the manual, and have not been measured again.

CPU time on one core, with 40,000 services, on a busy host where `python -m timeit 'sum(i*i for i in range(10**6))'` took 67 ms.

| A gate's time for an edit (`python benchmarks/patches.py --hosts 60000`) | ms |
|---|---|
| An instance moves, or a group is new | 0.3 |
| One rule is edited | 8 |
| One of a service's 10,000 instances goes: as an update; as a whole service | 0.4; 38 |
| 60,000 hosts join | 740 |

An event takes a gateway 0.2 to 0.3 µs, or 0.6 µs if it names an unlisted pod (`python benchmarks/naming.py`).
