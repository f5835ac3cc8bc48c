# Simulating the drivers too

## The problem

The log, gate, replicas and executor are cores without IO, made to be driven by a simulator. But a session's
start, the search for a leader, the choice of a gate and every retry live in the asyncio drivers around them.
A simulator with its own drivers would copy all that, test the copy, and fall behind with each change.

## Options

| | what is real | CPU a seed |
|---|---|---|
| Own drivers for every core | the cores | not built; estimated at 1.5 s |
| Own driver for the log alone (**kept**, `log`) | `Member` and its store | 0.12 to 0.17 s |
| The product's `serve` functions on a simulated event loop (**kept**, `system`) | everything above the socket | 4 to 10 s |

The times are from a busy host and from other virtual machines. The aim was 0.3 to 0.5 s a seed, and `system` misses it by
far. A profile showed no hot spot: a run of 29 s made 17,000 calls between processes and 48,000 socket writes,
and the gates' own work was 7% of it. So there are two scopes. The log's rare interleavings get many cheap seeds,
and messages that are repeated and reordered, which TCP never does. The whole system gets fewer.

The event loop is about 200 lines. Sockets, timers and threads all go through it, so the wire, aiohttp and the mock
target ran unchanged at the first try.

## What it found

One bug was in durability, and the others in liveness or repair. No run lost an acknowledged entry or ran an action twice.

| scope | bug |
|---|---|
| `system` | After a blackout, a gateway that started before its own gate asked another with a minute's patience. If that one had no power, it answered 503 for the minute. Two of about 2,000 seeds met it, and then 3 of 4 scripted blackouts did |
| `system` | Once an action was `unknown`, the other executors each appended a useless claim every second, for ever. No check failed: the count of one rare branch was 2,226 in 30 runs |
| `system` | Damage to the newest sealed segment was not repaired until the next was sealed |
| `log` | A follower that heard the leader, but was not heard, never committed. A chaos run found this one as well |
| `log` | A member that slept through replacements asked only retired members for reports |
| `log` | A leader with a full or stalled disk, and just two followers in reach, never let go |
| `log` | A member in doubt refilled its disk, had an fsync fail, restarted, and took its old witness's word that those entries were synced. It acknowledged them from the page cache. Two of about 7,000 seeds met it |
| both | A leader kept its quorum through a follower whose disk was full, and so kept an intact majority from electing another |
| `log` | After a restart, a segment could be copied before the first job had removed the leftover of an earlier copy. That job then failed, and the process ended. One of 120,000 seeds |
| `system` | The scrub's fixed stride became a random walk on a growing shelf, so a rotten segment could wait long. One of 6,000 seeds |

The first is in no core at all, so a simulator with its own drivers could not have found it.

The first long run (120,000 `log` and 6,000 `system` seeds from 1,000,000, at `ac27246`) failed four: the last two
rows above, and two of the simulator's own. The second, on new seeds after those fixes, is in [Earlier fault runs](tests/earlier-fault-runs.md).

## Wrong guesses

- **That dead is the worst a minority can be.** At first the two machines that were not healed were mostly left dead
  or cut off, and 48,000 seeds passed. Leaving them slow, full or half connected made 11 of the next 2,000 fail.
- **That the workload was rich enough.** A gate that rolled back when one instance failed survived eight minutes of
  seeds, because the simulated errors always struck every instance at once. With some instances spared it took 3 seeds.
- **That one replay test shows determinism.** Seed 0 replayed, and seed 5202 did not. A stopping server closed a set of
  connections in the order of their addresses, and aiohttp had imported the real `monotonic` by name. Both were found
  by logging every scheduled event of two runs and comparing them.
- **That counting copies at each commit checks durability.** The stale witness showed only as a member stuck in doubt
  much later, because three other disks held the entries. Now every member's every sync is compared with its disk, and
  that check met the bug in 2 of the first 3,000 seeds.
- **That any mix of torn writes is fair.** Twice a seed failed because a write that was retried on a full disk was torn
  in two ways at once, which left zeros from the middle of a sector. The member rightly took that for damage and waited.
  The disk model was changed, and the product was not.
- **That every planted bug is a bug.** Copying a segment without checking it went uncaught through eight minutes of seeds,
  presumably because reads and the scrub check it again and fetch another. It was replaced by ignoring checksums altogether.
  Another was "caught" only because the patch itself raised a `TypeError`, so the runner now refuses a mere crash.

## Limits

Besides [those in the manual](../docs/testing.md#simulation): progress is demanded after faults, and not during them. Seals never find the disk full. After a restore, only the calls to the target are checked of the history that was lost.
The scopes that run every process have no policy changes, holds or approvals. A `log` seed takes about 0.25 CPU-seconds, and any other 10 to 30.

## Scopes

The manual leaves these details out. They describe 0.10.0.

After a restore, only the calls to the actuator are checked for the history that was lost.
The `system` scope also folds its log again with several shards and deciders. It holds up the messages between them at random, kills and replaces shards, and requires the marks and seals of one process.

| Scope | What it runs |
|---|---|
| `log`, `joining`, `retention` | The log alone: plain, with joined records, and with deletion |
| `system` | Every process of every machine, judged by the checker |
| `changes`, `healing`, `succession`, `disasters`, `upgrades`, `discovery` | The same, with changing machines, lost members, a newcomer that dies, a restore, an upgrade or a failing source |
| `restores`, `signals` | Gates that are restored at random entries, under random policies |
| `runbooks`, `rough-runbooks`, `holds` | Random ladders, label parameters, windows and holds |
| `restraints` | The same, with several people's stops, vetoes, brakes for racks and senders that lag |
| `patches` | A fleet that is founded in pieces and then patched many times a round, by gates of two layouts |
| `pools` | A rough life with a budget and a brake for each value of a label, while hosts change that label |
| `teams` | A rough life in which people with scoped tokens give orders, while targets pass between teams |
| `waits` | Two sites whose ladders wait for a health that fails, wavers and falls silent |
| `sites` | Three sites with the same names, two of which have storms and outages |
| `incidents` | Racks that fail in waves, while people approve, cancel, retry and hold whole incidents |
| `episodes` | Ladders and several kinds of drain, under edits, refusals and people's orders |
