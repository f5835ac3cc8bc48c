# What grows for hours

## The problem

After two hours of the brief's load, gates and workers [still grew by 0.6 MB a minute](climbing-to-a-hundred-times.md#two-long-runs-on-one-host). Nobody knew whether that was a leak.

I traced it in three ways. `python -m benchmarks.beliefs.growth --scale 0.02 --minutes 480` counts each field on virtual time. A real run's seals, loaded into a gate, give the same fields under real traffic.
And a script walked the live processes' memory from outside, and counted Python's pools by type and glibc's chunks by size. That shows what no census can: holes, and the pages of native tables that have been written.

## What was found

**Nearly all of it is history for each service, which is bounded, but fills slowly.** The benchmark deploys about 400 of its 40,000 services a minute. So half of them have yet to be touched after an hour, and the last bound is reached after more than a day.

Sizes are MB at the brief's size, from the simulated run, before this work. D is a decider, H the history, S a shard and W a worker. A small gate has D, H and S in one process.

| structure | in | 1 h | 2 h | 8 h | bound | levels off |
|---|---|---|---|---|---|---|
| Targets' past actions | D, H | 21 | 20 | 20 | An hour of actions | After an hour |
| Rollbacks | D, H, W | 3 | 6 | 21 | 8 a service, or about 130 MB | After a day |
| The states or standings that hold those | D, H, W | 6 | 9 | 15 | One a target | After six hours |
| Timelines of versions, compressed | S, W | 6 | 9 | 19 | 16 versions a service, or about 44 MB | After a day |
| Ledgers, packed | S, W | 7 | 8 | 10 | 32 versions a service. Instances that left go after five minutes | Nearly after an hour |
| Facts | S, W | 4 | 6 | 13 | 8 statements a fact | After days |
| Fences' ranks, and bad deploys | D | 6 | 9 | 13 | 100,000 targets; one a service | After six hours |
| Calm moves | S, W | 13 | 13 | 13 | Five minutes | After five minutes |
| The index of decisions | H | 0.7 | 1.4 | 6 | **None:** 10 bytes a decision (bug 2112) | Never |

Each row is for one copy. The index's row is worked out from the real run's rate of decisions.

The native tables were suspects, and are mostly innocent:

- **Packed names do not only grow.** A full arena is succeeded by one of about twice the live bytes, and is dropped once its texts have moved.
- **Full rows do not gather.** The real run had 26,800 at minute 13, and 27,000 at minute 25.
- **A series gets a record at its service's first deploy,** which keeps its last two resets. Those took 3.4 MB more in eleven minutes. They are bounded by one for each slot, or 29 MB.
- **Calm rows' chunks** rose from 285,000 to 322,000 in twelve minutes, as more series came to have a past. Each row has a few at most.

The rest is the allocators' high-water marks. Each time that a process lags it holds more for a moment, and keeps most of those pages. A worker's holes in Python's pools went from 5 to 13 MB when the host became saturated. That follows the worst moment so far, and not time.

## What was changed

Rollbacks were the largest thing that goes on growing, and a small gate held them twice. One takes about 400 bytes as objects, and its target's state 450 more, where MessagePack needs about 60 and 50.
At a hundred times, the deciders' machine and the history would each have held 15 GB of them after a day.

`PackedDict` keeps such values as bytes. It is a real dictionary whose packed values are `msgspec.Raw`, so it encodes to the same bytes as before, and no row, mark or seal changes.

| holder | packs |
|---|---|
| A decider | A target that has only rollbacks left |
| The history, and a feeder | Every target with no unfinished action |
| A worker | A standing whose last action is over an hour old |

| option | why not |
|---|---|
| Forget old rollbacks and versions | They decide which version is the last good one |
| A second table for dormant targets | It changes rows and seals |
| Make `rollbacks` itself bytes | Every encoder would need a hook, and the state around it would stay |
| `PackedStore`, which opens a record for 30 s when it is read | A scan of all targets would open them all |
| A wrapper round a dictionary | It was built first. A decider's table is tracked and encoded whole, so that must be a `dict` |
| Take the memory at the start, so that the curve is flat | It would only hide the bound |

**Cost.** Reading a packed value decodes it, and the last 256 are remembered. Orders that search all targets now pass over the dormant ones. An edit of the policy decodes each a few times.

## What it gained

The same simulated run, before and after. Figures are MB gained since the first hour, at the brief's size. They leave out tables that are bounded by a count, which so small a fleet overstates, and standing pages, since this fleet obeys no rollback.
The second run also has other work of the same afternoon.

| hours | 2 | 4 | 8 |
|---|---|---|---|
| Gate, before | 26 | 56 | 115 |
| Gate, after | 20 | 40 | 79 |
| Worker, before | 19 | 38 | 69 |
| Worker, after | 18 | 33 | 57 |

**So neither is level after two hours, and neither can be** while the benchmark still finds services that it has not deployed. I had expected more from packing. But a third of the targets had an action within the hour, and so are not dormant in a decider or a worker.

A real run of the change was stopped after 24 minutes, before any target was dormant. Its gate had 196 MB of live objects and blocks where the run before had 203, and its worker 143 where that had 139.

## After a peak (bug 3822)

That second run, and my own tests, starved the cores of the two-hour run. Its senders fell behind twice, between minutes 46 and 58, and its workers went from 309 to 452 MB. Ten minutes later they still had 422.
In one, 78 MB of glibc's heap were free, and most of that was resident. The process counted what it had given back as gone for as long as it stayed free at each look, which is every 4 s. A buffer that comes and goes in between takes its pages back unseen, and a lesser peak sets no new record.
That count is now forgotten every five minutes. A test shows the mechanism, but the live process was not traced, and no long run has the fix.

Another 43 MB were empty pools in Python's arenas, each of which a few objects hold. Later objects use those, so after a peak a flat curve can hide growth.

## The real run

It ran `7efb93b6`, from before these changes, at load averages of 100 to 200. No process restarted. These are its first 86 minutes, in MB. *Live* is what one machine's process had in Python's pools and in glibc's heap, and leaves out the native tables.

| minute | 14 | 29 | 39 | 50 | 65 | 75 | 86 |
|---|---|---|---|---|---|---|---|
| Gate: resident | 357 | 389 | 404 | 561 | 503 | 543 | 538 |
| Gate: live | 184 | 213 | 227 | 268 | 282 | 280 | 280 |
| Worker: resident | 272 | 292 | 307 | 478 | 454 | 454 | 455 |
| Worker: live | 133 | 143 | 144 | 144 | 175 | 167 | 169 |

Both are flat after the first hour, when past actions begin to lapse. **That is no proof of a level.** What the backlog left was draining meanwhile, and the starved cluster made a fifth fewer decisions than at first. The simulated run says that 20 to 25 MB an hour were still being added.

## Not done

- **Bug 2112.** Old blocks of the index could be read from disk on demand. But a search would then wait for the disk in the history's loop, or every reader would need to pin blocks. It is 17 MB a day at the brief's size.
- **Bug 3296.** Old catalogs take about 0.7 MB of disk every four minutes at the brief's size. The archive's frames need them, so they could only go with retention.
