# A cheaper gateway

In 0.7.0 a request cost a gateway 0.9 ms against a floor of 0.08, and an event 1 µs against 0.14. This work took a third off a storm's request, and a tenth to a sixth off the others. **A request is still far from its floor, and a patch costs what it did.**

## How it was measured

`benchmarks/gateways.py` adds one gateway from each checkout to a live cluster. They share a core and get the same requests, at the pace of one of Northgale's five gateways. Two copies of one checkout differed by up to 4%. Its figures include the gateway's idle cost, and its JSON has no text.

Every figure is CPU time, as the range of three runs of 6 s. The host had 32 cores and a load average of 27 to 132, so trust the ratios. A request that comes alone finds the caches cold: 2,000 events of remote write cost about 7 ms in a gateway, and 2.3 to 3.4 in a tight loop.

A py-spy profile under `bench ordinary` was flat. The largest parts were reading the events (12%), the two writes to sockets (12% and 11%, overstated since py-spy counts time without a core), packing the frame (5%) and following the names (5%). By `perf`, 66% was in the interpreter and 10% in the kernel. With requests of 2,000 events, reading them was 41%.

## Each change by itself

| change | load | ms a request, before | after | gain | load average |
|---|---|---|---|---|---|
| Plain lines of JSON are read in C | 300 events | 2.39 to 2.57 | 2.09 to 2.18 | 9 to 19% | 96 to 104 |
| | 2,000 events | 3.88 to 4.43 | 2.59 to 2.95 | 32 to 33% | 123 to 132 |
| An event's type is checked without `isinstance` | remote write | 7.61 to 8.30 | 7.31 to 8.00 | 2 to 4% | 87 to 94 |
| | OTLP | 7.38 to 8.26 | 7.36 to 8.01 | 0 to 3% | 64 to 66 |
| Small bodies are decompressed into kept pages | remote write | 7.31 to 8.00 | 7.02 to 7.70 | 4% | 87 to 94 |
| | OTLP | 7.36 to 8.01 | 6.95 to 7.65 | 3 to 6% | 64 to 66 |
| Chores wake on a common beat, and so share a barrier | idle, ms a second | 3.37 to 3.99 | 2.72 to 2.74 | 19 to 31% | 47 to 53 |
| | 300 events | 1.94 to 2.11 | 1.91 to 2.00 | 1 to 5% | 52 to 55 |
| **All four** | 300 events | 2.28 to 2.37 | 1.91 to 2.00 | 16% | 52 to 55 |
| | 2,000 events | 3.86 to 3.89 | 2.61 to 2.80 | 28 to 32% | 42 to 44 |
| | remote write | 7.38 to 8.30 | 6.79 to 7.57 | 8 to 11% | 27 to 29 |

The three small gains are near the noise. No run of theirs showed a loss on these loads. The kept pages cost each gateway up to 1 MiB.

## The reader of plain lines

`native/lines.c` reads a flat object with ASCII strings, no escapes, no labels and no exponents. It refuses nothing. Other lines, and those whose events must carry their names, go to msgspec, which also words every error. So there is still one definition of a valid event. `tests/native/test_plain_lines.py` compares the two on random lines and on a line with each byte changed, and checks the rounding of 50,000 numbers.

| ns an event, in a tight loop, load average 64 | msgspec | with the reader |
|---|---|---|
| Plain | 240 to 271 | 106 to 118 |
| Times and values of 17 digits | 255 to 285 | 135 to 187 |
| Text on 30% | 309 to 566 | 199 to 285 |
| Labels on 10% | 653 to 863 | 650 to 688 |
| Labels on 40% | 1,678 to 1,889 | 1,758 to 1,919 |
| Escapes in every line | 647 to 650 | 661 to 667 |
| An unlisted pod in every line | 951 to 968 | 963 to 990 |

At first the last two cost 11% or more extra, since the whole body was scanned in vain. The reader now gives up if most of the first 64 lines have no series.

## What failed

| tried | result |
|---|---|
| One frame a round: frames at least 25 ms apart, not 4 | **2 to 7% dearer** at 300 events (load average 106). A gateway gets about one request a round, so there is nothing to join, and each request waits on a timer |
| Together: one authorisation fewer, one header timer for each connection and not each request, and cheaper addresses in `pack` | 1 to 2% at best, which is noise. Dropped |
| Decoding bodies of up to 1 MiB on the loop, not on a thread | 0 to 8% off remote write. Dropped: a series costs 26 µs at first sight, so such a body could hold every other request for 180 ms |

The wrong guess was that a few repeated steps make a request dear. Removing three of them gained 2% at most. The cost is the amount of cold Python that a request passes through: aiohttp, six middlewares, the intake, the router and the link.

## Left

- **A patch** costs 2.0 to 2.3 ms, with the names of four others that follow. It is a request and two calls, one to the leader and one to a gate. Only fewer requests would change that much, and a `PATCH` may already hold many changes.
- **Kept series.** Remote write and OTLP find each in a dictionary of objects, which is 28% of their decoding, nearly all of it cache misses by the look of the profile. A table in C with prefetching, and traits in one array, would hide most of that. It must grow and forget while two threads read it.
- **The whole catalog** is sent and indexed again whenever it grows. That is the likely reason why the first run of patches always cost about twice as much as the later ones.
- **Unmatched names.** An idle gateway cost 15 ms a second after a run that had left thousands of names unmatched, and 4 without. Up to 1,000 of them for each signal are looked up again every second.
