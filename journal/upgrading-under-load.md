# Upgrading from 0.7.0 under load

**The goal.** Ten machines and 40,000 services, upgraded a machine at a time and also cut short: nothing lost or repeated, and under 15 s with no decisions. The upgrade's tests use small fixtures, and predate the divided gate.

**The result.** No judged run lost an acknowledged event or change, changed a decision or repeated an action. **The time was missed** in all full-size runs but one. The host was never quiet, so a quiet one has yet to judge it.

    python -m benchmarks.faults.upgrade OLD/bin/galewatch WAY --seed N --duration 80

## Every run

The host has 32 cores. "No action" is the longest time in which clients saw no new one. "Lapsed" counts needs that ended before they were taken, or were escalated. Every run but the one marked exited with 1.

| way | seed | scale | fixes | cores | load, gauge | no action | slowest | lapsed |
|---|---|---|---|---|---|---|---|---|
| `straight` | 11301 | 1 | none | 6 | 36, 34 ms | 14.8 s with no decision at all | over 20 s | 2 of 588 |
| `straight` | 11301 | 1 | none | 32 | 84, 48 ms | about 16 s | 20.4 s | 0 |
| `straight` | 11301 | 1 | both | 32 | 40, 36 ms | 13.5 s | 16.2 s | 0 |
| `half-done` | 11306 | 1 | first | 32 | 71, 63 ms | 17.5 s | 21.6 s | 0 |
| `member-killed` | 11307 | 1 | first | 32 | 71, 47 ms | 23.2 s | over 28 s | 4 of 602 |
| `member-killed` | 11307 | 1 | both | 32 | 114, 70 ms | 25.3 s | over 26 s | 1 of 607 |
| `leader-killed` | 11305 | 1 | first | 32 | 113, 38 ms | 28.1 s | over 32 s | 5 of 569 |
| `leader-killed` | 11305 | 1 | both | 32 | 120, 58 ms | 27.2 s | 31.1 s | 1 of 575 |
| `back-late`, but before the fence | 11304 | 1 | none | 6 | about 60 | 19.6 s with no decision at all | over 30 s | 7 of 896 |
| `back-late` | 11304 | 1 | first | 32 | 113, 46 ms | 9 s going back, and 18.7 s going on | | 70 of 718, of which 66 under 0.7.0 before any step |
| `straight`, two shards and two workers | 11311 | 0.1 | both | 6 | 87, 72 ms | 18.4 s | 18.5 s | 0 |
| `back-late` | 11312 | 0.1 | both | 6 | 112, 63 ms | 20.1 s | 35.1 s | 0 |
| `leader-killed` | 11313 | 0.1 | both | 6 | 139, 68 ms | senders waited 47.5 s | over 40 s | 1 of 30 |
| `back`, in a hard storm: **met** | 11314 | 0.1 | both | 6 | 115, 66 ms | 10.6 s | 13.3 s | 0 |

Seeds 11312 and 11313 shared their six cores with a second cluster. One more run was void: the script killed the old side's leader, whom a majority of the ten still named. The same mistake made the first `back-late` turn too soon.

## Where the time goes

In the second run, from the third member's stop: 1.5 s to start and elect, 8.7 s to convert, 2 s to load and agree, 5 s for workers to load their beliefs, and 3 s to work off the needs. No step is a long fixed wait.

Alone, converting a seal and 29 s of log takes about 3.7 s of CPU: read 0.4, open 0.7, refold 1.3, finish 0.5, write 0.3 and load 0.5. Filling new tables added up to 4 s at random, probably for this virtual machine's fresh pages.
At a tenth of the size, starting processes on starved cores takes most of the time.

| change | gain by itself |
|---|---|
| First: a gate starts from the snapshot that it loaded for its offer | 0.5 s of CPU. From the third conversion to a current gate fell from about 1.8 s to 1.1 s |
| Second: a conversion [outlives an election](bug-1131-an-election-ends-a-conversion.md) | The survivors convert once. It gained under 1 s, since the member that was killed must still convert |
| Not made: the third member adopts two matching offers | About 6 s after a kill, by the timeline. It would skip one of three independent checks |
| Not made: convert ahead, while the old release serves | Most of the conversion. The releases do not talk, so this needs a redesign |

## Wrong guesses

- The first measure was the gap between any two decisions. Those that need no votes resume 4 s before actions do, so it now counts actions.
- A profile showed the search for unlisted instances as quadratic. It had refolded the log in one piece, which a gate never does.

## The checker

- `OUTCOME` is not judged here. All 95 objections in the first run were to actions that ended under 0.7.0, which gives none.
- `GATES_AGREE` objected once, to two hashes that one member gave for one index. That record was deleted before it was read. A conversion offline showed that a hand-over does change the hash at its index, so hashes are now compared only under the same rules.
