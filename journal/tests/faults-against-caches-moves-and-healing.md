# Faults against caches, moves and healing

A model-run tester that had written none of them tried to break the frame caches, packed moves, snapshots over several seals, healing and the admission controller, on real processes.
No run lost an acknowledged entry, repeated an action, took a wrong one, or left gates that disagreed. Three smaller bugs were found and fixed.

The host had 32 cores and a load average of 90 to 210. So the runs say much about answers and little about time. Fleets were 0.02 to 0.1 of the brief's, and were divided with `GALEWATCH_PROCESSES`.

## What broke

**3600. A cache took its own error for a bad frame.** It opened a chunk's frames, and after any exception left out those that failed again. A `MemoryError` in the cache thus gave its shards a chunk without a sound frame.
They fail on such a plan with `Malformed`, which a gate counts against the entry, and two such gates set the entry aside. This was found by reading, and shown by a test that injects the error. Limits on a real cache's address space did not reach it, since small frames need no new memory.
A cache now shares all of a chunk or none, and a reader that is refused opens only the frames of its own plan, from the log. That also removed the code that sorted readable frames from others. A cache that is out of descriptors now refuses too, where it used to exit.
The cost is that the readers of a chunk with a really bad frame each read the log once. The other option was to have each reader check its cache's answer against the plan, which would cost every plan a second pass over its frames' table.

**3601. A new member put its shards on the member that it replaced.** The gates list both for a while, and a gate took every other listed machine of its zone as a host. A machine in use is never given up while it answers, so the shards stayed there.
It showed in the log of a healed member, as `its shard #1 on n1 is out of reach`, when the returned n1 was stopped as the manual says. The same code serves `machine replace`. Only workers now host another machine's parts.

**3602. A worker showed a member's days of room as its own,** as `, 0.1 days` in `galewatch status`. It had cleared the free bytes of the status that it borrows, and not the estimate.

## What held

"Judged" means that `galewatch chaos` or the benchmark recorded the run, with a scripted order of faults, and the checker read it.

| Mechanism | What was done | Result |
|---|---|---|
| Caches | On ten machines, under churn and orders: all killed at once, all paused for 12 s, two shards and a worker paused for 26 s, limits on descriptors, address space and file size, and then 90 s of random kills, pauses and cuts | Judged, and all kept |
| Caches | A zone of five machines with an archive. Its caches and shards were killed together, twice, each time after 290 MB of text | Judged. Only two promises of time broke, at a load of 155 to 210 |
| Caches | The five members went back by 4 s, three times, while five other machines and their caches ran on. Successive batches had nearly the same shape | No failed shard, no disagreement, and no action twice |
| Moves | 25 seeds of 600 patches against the decoded path, and 6 simulated seeds with restarts. Names had NUL bytes, 31, 32, 256 or 1,024 characters, and four-byte characters, and some versions were empty | The same worlds, cuts and seals |
| Moves | 430 such patches with shuffled keys, over HTTP, while machines were killed and wiped | Each answer, and all five inventories, as a plain `World` gives them |
| Moves and calm rows | Gates, dealers, deciders, feeders and shards killed and members wiped, at 150 patches a second with rollouts, orders and a runbook. Then both kinds of restore | Judged twice. In 130 s at a load of 90 to 155, five actions were late, and the second restore was not ready within 60 s. A later run of 90 s kept all. Crowding is the likely cause, and is not proved |
| Upgrade from 0.9.0 | Straight on five machines, and on ten. Half done on six | No wrong answer in any. The first met every limit, with a gauge of 74 ms. The others were late, with gauges of 175 and 728 ms |
| Snapshots and TLS | 9,000 producers. While the snapshot had updates, the leader was killed, wiped, or had its snapshot truncated or a bit flipped, and then all were killed | All 9,975 batches read back once. Every small one got its first answer when sent again |
| Healing | All five first members lost in turn, three of them while leading. Then a power cut with the old folders, and a wipe | Judged, and all kept. Each took 21 to 31 s with `heal_after_s` at 10 |
| Healing | The same with TLS, 5,000 producers and seven segments, killing the next member before the last had copied the log. A worker was down throughout. A promoted member then lost its data, witness and role | All 5,574 batches read back once. The worker was ready in 20 s, and the member in 12 s |
| Healing | A member returned in mid-replacement. A partition put the leader and the learner in the minority. Two were lost at once. Four replaced members came back beside the fifth, cut off from the rest | Judged, and all kept |
| Admission | Twelve senders flooded gates that ran 5% of the time, beside small senders, patches and orders | No small batch or stop was refused. A stop took at most 0.23 s, and a small batch 2.6 s. Some patches and resumes got 503, since they need a gate's answer |
| Admission | Three idle minutes after a flood | All were ready, 200,000 events were taken in 0.15 s, and a fault was decided |

## Wrong guesses

- Caches are keyed by index alone, so a restore looked dangerous. But a worker's supervisor restarts its processes, the cache among them, as soon as it sees a new generation, and no reader met a stale frame in the runs above.
- A machine that was "not ready after 60 s" looked stuck after a cut link. The record showed that all five workers' machines wavered alike. The harness wants all to be ready at one instant, which a crowded host rarely allows.
- The first odd patches crashed the kernels in several ways. They named a host or an instance twice, which a gateway refuses before the log.
- A batch that was never taken after the idle minutes was over the 16 MiB limit.

## What stands

- Shards stay on a machine after `machine remove` until it is stopped, as the code reads. They are then replaced as after a crash.
- A replaced member that returns can run its own gate's shards on its successor, until it is stopped.
- Not tried: frames that have expired, since a retention is at least an hour; a replay that certainly came from the archive; a memory limit by cgroup; and random faults in a tree of three levels. Caches use `memfd`, so the size of `/dev/shm` does not bound them.
