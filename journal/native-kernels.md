# The gate's per-event work, in C

## The problem

At ten times Northgale a gate needed about 19 s for a 10 s storm, and half of that was work for each event. On
4-core virtual machines it cost some 200 ns: 80 for the feeds, 48 to fold, 42 to decode and 30 to step through
samples in Python. Each worker's feed sifted every event again, so 100 machines did worse than 25.
[Threads and a sieve](ceiling.md) had already taken what numpy could give.

## What was built

| kernel | what it replaced |
|---|---|
| `skim.c` walks the samples in order, raises newest times, and stops at one that may change something. Python steps through that one sample and resumes. | A gather, `fmax.at`, Python for *every* sample of a stirred series, and `gate/sieve.py` |
| `planes.c` packs or unpacks any number of pieces in one call. | About ten numpy passes a column |
| `deal.c` looks each series up once, in a table with a bit for each worker, and copies the row to its readers. | One sift for each worker |

Feeds now advance in rounds, 2 ms apart for each worker, so a gate answers at most 500 pulls a second. Decoding and
dealing run on threads when there are over 40,000 events. The sieve was last in commit `e81ab24`.

## Results

`lone_gate.py` played a storm of 64 million events and 14,121 decisions to one gate process, over TLS. The host had
three times more work than cores, which about doubles CPU times. Runs with the same number of workers ran side by
side, once each. The figures are CPU-seconds, and include checkpoints and every request.

| gate | workers | main thread, without deciding | other threads | ns an event, without deciding |
|---|---|---|---|---|
| Before | 9 | 11.5 | 27.9 | 614 |
| After | 9 | 8.3 | 6.8 | 236 |
| After, compressed | 9 | 7.6 | 9.9 | 272 |
| Before | 19 | Did not finish in 130 s | | |
| After | 19 | 11.0 | 9.2 | 315 |
| After, compressed | 19 | 10.6 | 12.1 | 353 |

The aim was 2 s of the main thread and 50 ns an event, and it was **missed**. The host was busier for the runs with 19
workers, where deciding also took a fifth longer.

A real log of 33 million events and 8,190 decisions gave the same digest and the same checkpoint bytes before and
after. In the recorded storm, 82,000 of 64 million samples reach Python.

The fold alone, in nanoseconds an event, from one run of `worst_cases.py` on a busy host:

| traffic | before | after |
|---|---|---|
| All healthy, on a table that fits the cache | 22 | 16 |
| One series has half of it, and fails steadily | 31 | 13 |
| One of that series' samples in 100 is bad | 1,080 | 50 |
| That series flaps at every sample | 2,704 | 1,477 |
| Every sample is ten minutes old | 42 | 10 |
| Every series went silent before each 4,000 samples | 1,998 | 470 |

So the worst case remains. A sample that begins, extends or breaks a run costs about 3 µs, and a gate can step
through some 300,000 of them a second. Counting runs in C would mean writing the conditions twice.

## Options

Unless it says otherwise, these were timed on a host with two or three times more work than cores. Rivals took
turns within one process, so the ratios are better than the absolute figures.

| option | result |
|---|---|
| numba | 50 to 66 ns a sample against 21 to 23 for C, on uniformly random series. The plain loop has no prefetch, and one written as an LLVM intrinsic was not tried. With its cache warm it took 0.43 CPU-s to start and added 112 MB to the process. It is 208 MB on disk. |
| The machine's own compiler | Not tried: `make demo` needs only Python and make. `ziglang` is 411 MB unpacked, but only while building. |
| cffi | Not tried. ctypes needs no parser at start-up, and lets `skim` keep the interpreter between its stops. |
| Prefetching 24 to 128 rows ahead, to each level of cache | The fold took 13.7 to 14.7 ns whichever was used. |
| A tight loop for each frame, which does not read positions | Kept: 19.8 to 16.0 ns. |
| Explicit vectors for the byte planes | Kept: packing from 27.1 to 23.5 ns, and unpacking from 9.8 to 8.7. The compiler had left those loops scalar. |
| A build for AVX2 | Within 7% either way, so the baseline processor costs little. |
| Prefetching where dealt rows go | Kept: 9 to 17% of dealing. |
| A table of readers one byte wide, for up to 8 workers | 13.1 against 14.7 ns. Dropped. |
| zstd on the feeds | Kept for workers on other machines: 12.2 to 6.9 bytes an event, for 17 ns on the dealing thread. Level -1 gave 7.6 bytes for 12 ns. |
| Packing every piece of a feed | Undone. Plain columns take 14 µs against 59 for 500 rows, and without them a worker could not read the feed of an older gate. |
| Writing a reply to TLS in pieces of 64 or 256 KB | No gain: 1.3 to 1.5 ns a byte either way. |
| A millisecond's pause between passes over a backlog | Kept so that a request need not wait out a pass at each turn of the loop. The one comparison, on the busy host, showed no gain in throughput. |

## Wrong guesses

- **That arithmetic was the cost.** The estimate was 9 ns to decode, 8 to fold, 6 to deal and 8 to pack. The first
  measurement, on the busy host, was 29, 32, 22 and 22. A batch is 32 bytes an event, several times the size of a
  core's own cache, and wider instructions changed nothing.
- **That sending was nearly free.** Once the kernels were in, encoding, TLS and the socket were the largest cost on
  the main thread after deciding, at about 2 ns a byte.
- **That a thread is a spare core.** On the 4-core virtual machines, a gate with no threads at all got through a
  recorded storm in 8.8 s, against 8.4 with them. They held the interpreter for only a tenth of the time, but made
  the main thread's own work 15 to 20% slower.

## Checking it

`tests/native/` compares each kernel with plain Python or numpy. Ten mutations of the comparisons in `skim.c`
each failed that test. The tests also passed once under gcc's address and
undefined-behaviour sanitizers. The simulator draws the threshold for threads, so it now reads ahead and deals as a
loaded gate does. It never reached the sieve.
