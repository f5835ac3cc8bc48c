# A request's cost is the code that it passes through cold

**The problem.** At the ordinary Today row the gateways took 0.85 of a core and the log 0.65, where the whole cluster is meant to take 1.9.
A gateway woke 166 times a second, for 1 ms each. Its profile was flat: no function had 4% to itself. **The goal is not met.**

One exchange between aiohttp's client and server costs 150 µs in a loop, and 930 µs after a pause of 12 ms. So a process pays for each
distinct piece of code that a wake-up touches, and repeating a piece costs little. Only fewer wake-ups, or less code on their way, can help.

## Each change by itself

Clusters ran `bench ordinary --duration 20` side by side, once, on 32 shared cores. Gateways raced on one core under `benchmarks/gateways.py`,
three times. The load average was 10 to 40, so trust the ratios.

| change | before | after | gain |
|---|---|---|---|
| Rounds of 40 ms, not 25: all processes, in cores | 4.19 | 3.77 | 10% |
| … the log; gateways; gates; workers | 0.62; 0.94; 1.48; 1.03 | 0.52; 0.84; 1.35; 0.95 | |
| … its cost: acknowledgements' p99 of events; of changes, in ms | 87; 304 | 99; 374 | |
| The express path: ms a request of 300 events | 1.72 to 2.11 | 1.49 to 1.76 | 13 to 18% |
| … of 2,000 events | 2.80 to 3.10 | 2.26 to 2.65 | 14 to 19% |
| … a patch | 2.05 to 2.62 | 1.68 to 2.19 | 14 to 18% |
| … 2,000 samples by remote write | 8.11 to 8.90 | 7.75 to 8.35 | 4 to 6% |
| Calls with no task and at most one timer, joined replies, shared probes, and patches answered in a stream: cores | 3.89 | 3.91 | **None** |
| … changes' p99, in ms | 427 | 258 | |
| An executor skips resting jobs: ms a step, with 5,000 that others have claimed | 10.3 | 0.12 | |
| The certificates' library is loaded on need: MB of imports in the log; executor; gateway | 36; 62; 76 | 27; 56; 69 | |

Two lone runs, before and after all this and an hour of changes to the gate and workers, took 4.26 and 3.96 cores at gauges of 63 and 68 ms. The gateways went from 0.89 to 0.70, and the log from 0.72 to 0.65.
The second run's p99 to a decision, over 80 actions, was 12 s. I did not find out why.

Longer rounds also slow a client that waits for each answer and then takes over 10 ms to send again, from 40 requests a second to 25.

## The express path

aiohttp and the six middlewares were 29% of a gateway. `gateway/http/express.py` reads a request of one strict form itself, calls the route's own handler and writes its answer.
It refuses nothing: the rest goes to aiohttp byte for byte. A second reader of HTTP risks disagreeing with the first about where a request ends. So any unusual framing gives the connection
to aiohttp for good, and a test sends both the same streams, cut at random. A whole server of our own would have saved no more on these routes.

## Why changes take 5 to 8 s in a hard storm

This is worked out from the load's code, and not traced. The benchmark sends changes in lanes of four a second. A lane waits for each answer, and its times count from its schedule.
An answer needs the gate, so a gate that is 2 s behind holds a lane to one change in 2 s, and eight such seconds leave it 7 s late. The figure therefore falls only
once the gate is under 0.25 s behind. Two things made it worse, and are gone: each waiting patch probed the gate four times a second, and its answer waited for the marks of all that the gate had folded since.
Senders still copy a slow patch to other machines.

## What failed

| tried | result |
|---|---|
| Huge pages for Python's heap, by `MADV_COLLAPSE` or through glibc | 893 to 994 µs for the cold exchange, against 931 |
| Pinning the process to one core | 916 and 1,017 µs |
| `fdatasync` in place of `fsync` | 319 µs of CPU against 337 for an append, and 257 against 207 for an overwrite |
| Leaner calls over the wire | No CPU saved, as above. I had expected a tenth. The likely reason is that each wake-up still passes through a task and a timer somewhere, so that code is loaded anyway. Kept for the shared probes and the quicker answers |
| Large TLS writes in pieces of 64 or 256 KiB | 1.6 to 2.1 ms a MiB, against 1.4 to 1.8 |

The first race of the express path showed no gain. That benchmark's producers had spaces in their names, which sends a request to aiohttp.

## Left

- The leader wakes for each of 300 writes a second, only to queue it. It could leave those sockets unread until the round opens, if urgent writes had a connection of their own. I guess at 0.04 of a core.
- Reading lines, packing a frame and following names are 6%, 5% and 6% of a gateway. One call to C from bytes to a frame would save about half of the first two.
- Executors and supervisors take 0.13 of a core together. An executor whose jobs all rest now steps once a second, not ten times, which I did not measure. Their other chores still wake apart.
