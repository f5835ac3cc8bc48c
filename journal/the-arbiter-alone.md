# The arbiter alone, at ten times

**The problem.** Every decision passes through one arbiter, and the goal was 450 µs for each. Fed bytes at ten times the fleet, it took 630 to 750.

**The result.** Three paced runs take **435, 457 and 469 µs**, with gauges of 49 to 65 ms and a load average near 60. That is at the goal, and not safely under it.
**It does not hold a hard storm at ten times.** That has 2,650 decisions a second, which need 1.15 to 1.24 cores, so the arbiter falls 3.3 to 4.2 s behind.
One core holds about 2,200 a second. `python -m benchmarks.scale.arbiter_alone` repeats this. It leaves out sockets and seals.

## Each change by itself

A full-size hard storm was tiled ten times, and the arbiter's messages were taped. Variants took turns on one core, three times, at a load average near 20.
This tape had 16,354 decisions. The result above is from a later one, made with four shards, which has 26,491 and so fewer patches and claims for each.
**The two are not comparable,** and part of the fall from 700 to 450 is the tape.

| change | all so far, against the start | by itself | its cost elsewhere |
|---|---|---|---|
| No lasting row is sought where only a case's level or timer changed | 0.98 (0.95–1.00) | 0.98 | |
| Counts by service in flat arrays, read in one C loop | 0.99 (0.94–0.99) | 0.99 | 4 bytes a service for each count |
| Only the services' queues in which some need waits are named | 0.97 (0.95–0.98) | 0.99 | |
| Needs with no case, and undos with nothing to undo, are passed over | 0.94 (0.93–0.95) | 0.97 | |
| A case is left alone when only votes change that cannot move it | 0.86 (0.84–0.86) | 0.92 | The marks differ. The full-size storm's decisions are the same bytes |
| Python's arenas on huge pages (`native/arenas.c`) | 0.78 (0.77–0.80) | 0.92 | See below |
| Edits pass through unopened | | Not raced. It was 1 to 2% of the profile | |

The first three are each within the noise. The first four keep the marks' digest.

The arenas were raced as a prototype. The kept code makes a whole gate in one process 0.95 (0.92–0.95) in the storm and 0.97 (0.94–0.97) outside it.
Its peak memory was 0.97, 1.00 and 1.17 times as large, and replays without it have peaked that high too.

## What did not help, and wrong guesses

- **Levels opened lazily** gave the prototype 15%. Here decoding all news is 2 to 6% of the profile, with the collector's runs, so I did not build it.
- **Rendering elsewhere** would save under 2% ([the history's view](the-historys-view.md)).
- **With the collector off,** a run took 707 µs beside 710. Timed directly, collections are 3%.
- **glibc's allocator on huge pages** took 814 beside 710, much as [an earlier trial](feeder.md) found.
- **I expected 15% from the first four changes, and got 6.** Their hot lines seem to be first touches of cold objects, and the next line then pays for the miss.
  A decision costs 487 µs at full size and 672 at ten times, on the same code. That is why I tried huge pages.
- **Counting passes by their cause found more than the profile did.** The largest class was blocked drains that were judged again at each new vote: 17,330 passes that ended as they began.

## What is left

No function has more than 6% of the profile by itself. Slots take 40%, reviews of targets 19%, taking in levels 15%, claims and results 6%, patches 6% and rows 4%.
More would need the work on single targets to run in several processes, behind `Commons.ask`.

## The server's round, at today's size

In a sampled ordinary run, a gate's thread took 250 ms a second. The fold was 145 of that, and patches 80 of the fold. Marks, which I had suspected, took 6.
Reading the log and unpacking frames took 26, feeding the worker 11, and all calls and their answers about 33.

Feeds now advance inside each pass, which removes a task and a timer from every round. I did not time that by itself.
With everyone's changes the five gates take 1.26 cores, where they took 1.43, in one run each. The cluster takes 3.45, so its goal of 1.9 is far off.

In one hard storm at full size, with two shards for each gate and a load average of 43, the history's process peaked at 0.13 of a core.
Changes were acknowledged in 111 ms at the median and **434 ms at p99, which misses 250**. Before this work one such run took 683 ms, at a load average of 5.
