# Ten thousand patches a second

[Moves without decoding](moves-without-decoding.md) has since replaced the runs that this entry describes.

## The problem

The Target has 4,000,000 services and 10,000 patches a second. The dealer and the feeder each apply every patch to a whole `World`, on one thread that also deals the events.
Replays put a patch at about 200 µs in the dealer, so that thread would give out between 15 and 28 times today's fleet.

The limit is far lower. A move reads and writes about 25 cache lines, which is 2.5 µs of misses if none overlap. A prototype in C, which saw only hashes of names, took 1.2 to 1.9 µs.
The budget is looser than that: events take about a quarter of the dealer's core at the Target, so a patch may take about 50 µs.

## Where the time went

This is the dealer's profile at ten times, with 400 patches a round and no events.

| share | what |
|---|---|
| 25% | `Patcher`: comparing a service's instances, and numbering them |
| 13% | The rest of `World.apply`: checks, presence, and the instances that lately left |
| 21% | Describing each touched service and host to the arbiter. Nearly half of that was two calls of `np.unique` on one number |
| 11% | Receipts, and their rows for the marks |
| 6% | The gateways' stream of names |
| 5% | Decoding |
| 19% | Cutting, encoding, the clock, and the calls between all these |

So the inventory's rules were only a third of it. A map that judged patches in no time would have left over 100 µs.

## The options

**A second model in C, fed by hashes that gateways add to each record.** This was the plan. It changes the record's format, and it restates the rules for aliases, epochs and groups beside the `World` that slices still need.
The dealer must also open most real patches anyway, because gateways and seals need the ids and addresses of pods. It was not built beyond the prototype.

**One `Patcher`, with its inner loop in C.** `native/map.c` finds an instance by three numbers, gives out the lowest blank slot, and compares a service's instances with those given. Python keeps all that has text, and every refusal.
Dealers, feeders, shards and workers all run it, so there is still one implementation. It replaced the queue of retired slots and the indexes of ids. This was chosen.

**Runs.** A *move* changes only the instances of services that are there already. `Mover` checks consecutive moves one by one, places them all in one call, and tells gateways and the arbiter of them together.
It calls the same functions as `Patcher`, and declines any other patch. Each move still reaches the shards at its own position. A run ends when a service repeats, so that the order of the steps cannot matter.

## What each change gains

These are CPU times for one patch, from `benchmarks/scale/patch_rate.py`. The three columns ran side by side, at a gauge of 55 to 61 ms and a load average of 35 to 45.

| µs | before | the kernel, and one message a round for the arbiter and for gateways | and runs, with flatter receipts |
|---|---|---|---|
| Dealer, today's size | 144 | 95 | 49 |
| Dealer, ten times | 149 | 78 | 48 |
| Dealer, ten times, every patch a pod with an address | 179 | 99 | 67 |
| Feeder, ten times | 60 | 41 | 29 |
| Feeder, ten times, pods | 71 | 55 | 44 |

The feeder has no arbiter or gateways to tell, so its middle column shows the kernel by itself: 19 µs. The other 52 µs of the dealer's first step came from the two messages.
At a hundred times the dealer took 67 µs and the feeder 34, since more of their reads miss the caches. On huge pages, which the product uses and these runs did not, the dealer took 58. At ten times those made no difference.

A gate in one process, at today's size, shares its world with its shard and so takes no runs. A replay of a hard storm took 0.96 of the CPU after the first step, with the same decisions and marks.
The parts behind the dealer took 3.7 µs a patch in the commons, 3.6 in two deciders, 0.9 in the history and 2.1 in a gateway. Shards took 113 in all, which divides among them.

## How it was proved

- Before and after, 50,000 random patches gave the same refusals, word for word, and the same slots, `Touched` and inventory. They had aliases, groups, 15,649 refusals and over 4,000 epochs. So did the 7,202 patches of a recorded storm.
- `tests/policy/test_mover.py` compares runs with single patches, down to the bytes of the world and of each cut. It found that `Patcher` moved a service's dependencies to the end of their table even when they had not changed.
- The simulator's scope `patches` compares a gate that takes runs with one that does not.

## Wrong guesses

- I expected warm caches to halve the 200 µs, and a lean path for single patches to reach 30. Warm, it was still 150 to 190, and the kernel with lean messages gave 78.
  On a shared core each Python call costs about 1 µs, and only taking a step for many patches at once removes the calls.
- I expected `slots_by_id`'s index to be needed for wide services. The kernel's table finds a live instance by its id, so the index went.

## What stands in the way now

- **58 µs is 0.6 of a core at the Target, and not the few that were wanted.** With the events and votes, that thread will have little slack.
  A sixth of it is receipts and their four rows in each mark. A later release could rebuild those from the log, and they would then need no rows.
  A third is decoding the patch and looking its names up, which C could do on the packed bytes if it had the names.
- A patch that changes a service's version, labels or own aliases, or any host or tenant, takes the long way, at about 100 µs.
- **An answer still waits for two gates' marks.** The manual promises that an answered patch is never set aside, and only a confirmed fold shows that. So a sender that awaits each answer gets five to ten a second in a large cluster.
  At 1.5 times, on four crowded cores, answers took 0.10 s at the median and 0.40 s at p99. Ten times has not been run since.
