# Shards and workers pick their own rows

**The problem.** A zone's one dealer unpacked, routed, packed and sent every event, and its feeder did the same again for the workers. On machines of 8 slow cores the dealer's process was full at three to four million events a second, and [more machines changed nothing](where-the-time-goes-with-deciders.md).
At thirty times the ordinary load it fell 15 s behind. Its eighteen sending threads fought for one interpreter, and 30% of its main thread put right the rows that patches had overtaken. A hundred times is six million events a second, and twelve in a burst.

Unless a line says otherwise, figures are CPU time from `benchmarks/scale/row_path.py`. That has a fleet of ten times with the rounds of a hundred times: 240,000 events in frames of 5,000, and 400 patches. The host's load average was 60 to 110, and its gauge 57 to 59 ms. Each figure is one run, and repeats differed by up to a quarter.

## The rivals

These were counted and not built. Costs are for one zone, in this host's nanoseconds an event, with 26 consumers on four machines. A byte that is sent or received with TLS was taken to cost 1.5 ns.

| Design | All processes | Member's link, bytes | What limits it | When its process dies |
|---|---|---|---|---|
| The whole row path in C, on the dealer's threads | About 130, all on the member | 25 | The member's cores and link, at about the burst | The gate restarts |
| Routers that each take every fourth frame, and send to all consumers | 165 | 16 | Nothing near | Every shard and worker of the zone waits. So they do for one slow machine |
| A router on each machine, with tables from the dealer and the feeder | 175 | 12 | Each router's thread, at 15 to 25 million | Its tables and its output must be replayed, by one protocol for shards and another for workers |
| Frames that gateways sort by partition | The least for shards | 8 for shards | Workers read by group, and groups are no unions of partitions | |
| **A cache on each machine, and consumers that pick (built)** | 270 | 12 | Each consumer's look at every series number, at about 100 million | Nothing: its readers read the log |

The routers are a third cheaper, since they look each row up once for a machine. The cache won because it has **no state**. A committed frame is the same wherever it is read, so any source will do, and no replay, count or fence is needed.
A consumer's bits come in the stream that it has already, in order with its patches. So replacing a shard and changing feeders work as before, and what a shard or a worker folds has not changed.

**So some processes do still touch every event.** A cache decompresses each frame, and each consumer tests one bit for each row. What is gone is the one thread that did seventy nanoseconds' work on each.

## What each change gained

This is what the dealer pays for an event, and the feeder pays the same again. The lag is the age of the gateways' copy of the names.

| Change, by itself, in the order made | Lag of 0.3 s | Lag of 10 s |
|---|---|---|
| Before: unpacking 18, routing 29, and splitting and packing 26, without TLS | 73 | 175 |
| Plans in place of rows | 34 | 117 |
| Overtaken rows are resolved in columns | 27 to 37 | 40 to 47 |
| Gateways list the rows that need names | 10 | 22 |
| The look-ups of strays overlap their cache misses | Not measured | 16 |

| Elsewhere | Before | After |
|---|---|---|
| Bytes that the dealer sends its shards, for an event | 9.0 | 0.3 |
| Bytes between caches, for an event and a machine | | 5 to 6 |
| A cache, ns an event | | 11, and its sockets |
| A cache with hardly any events, cores, on real processes | | 0.03 |
| Each of twelve shards, ns for each of the zone's events | 0.6, and its share of TLS | 5.3, or 6.8 with a hundred times' catalog |
| A gateway, ns an event to pack a frame | 38 | 46, from a million series |
| What the dealer keeps for a shard's successor | Every row since the seal | Patches and votes |

Picking costs each consumer 3 to 4% of a core at a hundred times. That is over a core for a zone with 40 of them, and is the price of having no state in the cache.

### Picking

With the catalog of a hundred times, 37 million series:

| Step | ns an event |
|---|---|
| A bit for each slot, found through the catalog's blocks, and a byte of marks for each row | 12.9 |
| A bit for each series, and a list of positions | 9.2 |
| Weaving bytes into numbers with one loop for each width | 6.8 |
| Of that, the scan | 4.5 |
| The same scan in a bare C program | 3.4 |

I had guessed 3 for the first of these, and that the smaller table would win. Prefetching, huge pages, and gathering 64 bits before any store each gained nothing. The loss was in the weaving, whose vectors were written by hand for any width.

### Overtaken rows

The resolver remembered an answer for each set of names. But under churn nearly every set is new, so the memo missed, and each miss ran 11 µs of Python. The more the names lagged, the more misses there were.
Now C turns a row's names into slots, and NumPy applies the rules to whole columns (`evidence/frames/overtaken.py`). The memo and its 17 MB are gone.
NumPy's fixed costs make a one-process gate at the brief's size 1% dearer, by a race of two replays at a load average of 170. Its peak memory is 4 MB lower.
The old and the new resolver gave the same series, pods and names for two sets of random histories, in which 560,000 rows changed, with every sort of pod and many epochs.

A run on 25 machines at fifty times then still showed a quarter of a lagging dealer in these look-ups. A stray took about seventeen cache misses, one after another, and they now overlap.
**Resolving in the shards was not built.** To route a stray to a worker, the feeder must look up its service anyway, which is about half of what is left. And the rules would have had to hold on a slice too.

### Not opening frames

The dealer opened every frame to find one row in a thousand. A gateway now lists those rows, with their details, in a last field that 0.9.0 passes over. The list is only a copy, and the dealer opens the frame whenever it might be incomplete:

- The gateway took other series for facts and deploys. The list carries a digest of those, so no reasoning about versions is needed.
- The frame is from an earlier epoch, or the log skipped one of its batches.
- Some service has both listed and unlisted instances, counting retired ones. Only then can a plain row of an instance that has left come to mean another instance. That lasts until an epoch frees those slots.
- More than a thirty-second of its rows are special. **Telemetry that names unlisted pods is always so,** and costs the dealer 31 ns an event.

### Reports and votes

The dealer's 36 ms a second on records at four times looked like 0.9 of a core at a hundred. It is mostly a cost for each round. A vote or a withdrawal takes 1.2 µs: 0.5 to decode, 0.5 to find its shard, and 0.2 to encode. The largest storm has about 75,000 a second, so that is a tenth of a core.
Remembering each need's shard saved 0.05 µs, and was dropped.

## How many processes

At thirty times the old rule gave a zone 28 workers and 18 shards, each at 0.15 of a core, and at a hundred times its model of a storm left no room for shards at all. Each kind now gets three eighths of a machine's cores, and up to seven tenths if a process would have over 1,350,000 series.
That figure is from the run at fifty times, where twelve shards took 0.33 of a core each and twelve workers 0.38. Shards have whole partitions, so 17 to 21 of them are no quicker than 16, and the rule gives 22 at a hundred times.
In that run the deciders took 1.1 cores of a member whose dealer was the limit. From seven million series they now run elsewhere. The price is that a second machine's death restarts the zone's gate.
A pass may now have 600,000 positions, where 200,000 cut each round of a hundred times in two. That should halve every part's cost for passes there, and has not been measured by itself.

## What failed

- The first version sized a consumer's bits by the catalog's blocks. A fleet with no signal about tenants has no block for them, and its shards failed at the first new tenant.
- A reader that fell back on the log opened a whole read's frames. One of those may be a frame that gates died on and have set aside, so it now opens only those of its plan.
- Every consumer got every change of bits. At a hundred times an epoch frees 2.4 million slots, which made 29 MB for each. Of a large change, each now gets only its own part.
- At a hundred times on 25 machines, one feeder did nothing for minutes but rebuild its tables. Each share that opened or closed rebuilt them all, and workers that had waited too long asked again. A share now sets or clears only its own bit: at ten times closing takes 3 ms in place of 16, and adding 12 in place of 20, besides 19 for the opening. A repeated request changes no table, and the feeder rests for twice as long as each request took. That has not yet been seen on real machines.
- The sanitizers found that routing read a whole aligned word around a narrow item, and so past its table's end. It had done that on purpose, for speed that it no longer needs.
- A shard that waited for frames left its sockets unread, and its event loop spun.
- The cache first passed descriptors over a socket of its own, which the simulator could not run. A reader now opens `/proc/PID/fd/N` after an ordinary call, and checks the inode.

## What stands in the way

The first run at a hundred times, on 25 machines, admitted only a quarter of its load, with no thread full but that feeder's. The dealer was at 0.25 of a core. So **the full load has not been through this path on real machines.**

- Patches cost the dealer 30 µs each when this was written, or 0.3 of a core at a hundred times. Rows cost 0.06.
- The history, the dealer, the feeder and the cache each copy every frame's bytes on the member.
- The feeder still runs on the member. Elsewhere it would need the gate's feed and whole entries over the network.
- Every consumer scans every row. If that comes to matter, gateways could sort a frame's rows by partition, which would spare the shards.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

member's log ─ frames ─▶ member's cache ─▶ two other caches ─▶ two more each
         │                                         └─ shared memory ─▶ that machine's shards and workers
         └─▶ dealer, feeder ─────────────────────────────── plans ───▶

In a large cluster the dealer and the feeder send no plain events. Each machine's *cache* gets the frames as they are stored, decompresses them once, and shares them in memory (`frame_cache/`).
Each shard and worker has one bit for every series, and picks out the rows whose bits are set. A *plan* tells it which frames come next, and how patches have changed its bits (`evidence/frames/plans.py`).

About one row in a thousand needs names: a fact, a deploy notice, an `up`, or an event whose subject its gateway did not know yet. The dealer or the feeder resolves those against the whole inventory, and sends them with the plan.
In a fleet of over a million series, the gateway lists such rows in the frame, so the dealer and the feeder do not decompress the rest. They still do if the list may be incomplete, as after an edit of the signals, or if over a thirty-second of the rows are special, as when telemetry names pods that the inventory does not list (`evidence/frames/doubtful.py`).

A cache holds nothing that matters, since a committed frame is the same wherever it is read. A process that gets no answer from a cache reads the log instead, until that cache answers again.
