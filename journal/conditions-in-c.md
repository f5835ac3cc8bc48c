# Every sample in C

## The problem

0.5.0 gave each series a *quiet range* of values. C filed samples inside it, and handed any other to a state machine in Python, with
the next three as well. Its benchmark's healthy series never spiked, so nobody saw that 1% of spikes made a sample 20 times dearer, in
ten processes. A storm at Northgale with 1% of spikes missed 796 of 1,471 actions.

The two halves also had to agree. Tracks, deferred buffers and recovering ranges existed only to decide when C might go on alone, and
one of those short cuts let a late bad sample pass for part of a recovery.

## What was built

One state machine (`native/machine.h`), and a table for each condition. A row is a variant's last four samples and a *base* machine that
has taken the earlier ones. The present state is the base replayed over the buffer, so a late sample, a late deploy notice, a retraction
and an edit are all "change the row, and replay". `python benchmarks/fold.py`, twice, beside 0.5.0 on a host with a load of 90:

| samples that spike | 0.5.0, ns an event | now |
|---|---|---|
| None | 28, 38 | 67, 47 |
| 1% | 671, 699 | 70, 67 |
| 5% | 3,140, 3,274 | 80, 111 |
| 20% | 10,139, 10,834 | 91, 101 |
| All 240,000 series come back from silence | 15.3 s, 16.1 s | 1.2 s, 1.4 s |

The floor is memory: NumPy took 51 to 85 ns only to read the same rows in the same order. The kernel can beat that because it asks for each row eight samples early.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| What does a pass return? | It stops at each change of a reading, and Python hears of it at that position | A list of changes at the end of the pass. Whoever then reads a series sees a later state, which depends on where the pass ended. A stop costs about 2.5 µs |
| Several conditions on a signal | A table for each, with its own copy of the samples | One buffer and several machines. That needs a second look-up for the usual single condition, and an edit must move rows. Now an edit adds or drops a table |
| Long runs | A row keeps as many earlier timestamps as its run needs | Three gaps, as floats. They cannot date a run of over four, or trim one at a late notice, which was a fault |
| Silence | Readings are a function of the rows and the time. `expire` finds those that change, through the earliest deadline of each 64 series | A timer for each series in Python. Or storing "silent" as a state, which makes the result depend on when it was asked |
| Past the bound of variants | 256, and a subject that overflows is not clear | Remembering which dropped variants were bad. A filter small enough to keep is cleared by any healthy variant that collides |
| A stale marker on a pod | It is unknown at once, but counts until it has missed three scrapes | Dropping it at once. One failed scrape of two healthy pods would turn 2 failing of 5 into 2 of 3 |
| The stored form | The rows' bytes, with the names and types of their columns | Column by column. It compresses better, but the gate would transpose 77 MB at each seal |

## The price

A row is 312 bytes, where 0.5.0's was 96 and a kilobyte for each series that had spiked. On 240,000 healthy series with varied values, a
checkpoint is 77 MB and not 24, or 24 MB and not 10 after compression, which takes 0.22 s of another thread and not 0.11. With 20% of
spikes 0.5.0's was 70 MB. A healthy sample with no noise at all costs about twice as much.

A slim row for healthy series, with the machine allocated on the first spike, would win most of that back. It was not built: it is the quiet range
again, with the same two cases to keep in step.

## Wrong guesses

- The first version cost 115 to 150 ns. Part was the compiler loading a series' deploys before it knew that it needed them, a second cache miss
  for every sample. A short path for the routine sample, with all else out of line, gave 47.
- The first timings said 180 ns, and 320 ms for a checkpoint. They used the process's CPU time, which counted OpenBLAS's idle threads, and pages that
  the virtual machine had never touched.
- A gap in a delta counter is filed as a zero with a fixed stamp. The second such zero was then dropped as a repeat of the first.
- A label that differs on every sample was expected to overflow the bound. At four samples a second and a limit of 10 s it never does. It is found by bad
  samples that open a row and are never followed by a second.

## Input that cannot be told apart

| input | reading |
|---|---|
| A file whose rows share a `ts`, sent twice | Dropping the copy needs a memory of every row. But the copy can only do harm by joining the file's end to its start, so the row remembers the first and breaks the run there |
| A firing alert that began before it last resolved | A late copy and a true return are the same bytes. [Earlier](variants.md) it fired, since ignoring it could undrain a failing host. Unknown does neither, and a true one is repeated |
| A rule that outruns its scrape, with no colon | Counting equal values as copies would stall every gauge that rests at a bad value. So copies are learned only from three values in a row that each came equally often |

## How it is checked

`tests/evidence/test_model.py` compares states, runs and dates exactly with a model that keeps every sample and starts again each time, under late
samples, late notices, repeats and silence. `test_announcements.py` checks on streams of every kind of row that no reading changes unannounced, and that restores
change no byte. It found one such change, a first unnamed row beside a pod. `test_upgrade.py` lets 0.5.0 fold half of a stream. The tests of `tests/evidence` also ran
once under GCC's address and undefined-behaviour sanitizers, which reported nothing.

## Later costs

These figures were once in the manual, and have not been measured again.

Each condition has a table, with a row of 360 bytes for each variant, or 520 if a rollback may read its trace, as under the default policy.
A rate or a pattern has one more table. A run of over five samples takes 8 bytes more for each, up to 61.
C files every sample, and Python runs only where a reading changes. `python benchmarks/fold.py` measures a thread's CPU time on 240,000
series. These are two runs, on a busy 32-core virtual machine where reading the same rows with NumPy took 51 to 85 ns each.

| samples that spike | ns an event |
|---|---|
| None | 47, 67 |
| 1% | 67, 70 |
| 5% | 80, 111 |
| 20% | 91, 101 |

When all of those series come back from silence, it takes 1.3 s in all. Their checkpoint is 77 MB before compression, and is copied in 40 ms.
