# What gives out first

## The guess

The design expected the one leader to be the ceiling, and ten times Northgale to be a matter of adding machines.
For numeric events both were wrong. At 10,100,000 events a second, 1.7 times the largest burst, the leader's log
process used 0.64 of a core. The gate gave out: in 0.1.0, p99 time to decision in a storm at ten times Northgale
was 11 to 12 s against a goal of 4. It is still the limit, though since [the feeder](feeder.md) it meets the goal on a fast core.

## The gate's core, in 0.1.0

On 4-core virtual machines with 2,600,000 series, a gate took about 3,000,000 events a second. Each cost some 200 ns:
80 for the feeds, 48 to fold, 42 to decode and 30 to step through. A random read of the series table alone took 22 ns.

| option | result |
|---|---|
| One lookup for all feeds, in a plane of bits | Built. Feeds and their TLS were still a quarter of the core. Replaced by the next. |
| Each feed picks and packs its share on a thread | Kept. It also halves the bytes sent. Unpacked feeds did no better in one overloaded run. |
| Decode and sift batches on other threads, and fold only series that can change | Kept, as `gate/sieve.py`, until [C replaced it](native-kernels.md). Reading and folding fell from 36% of the profile's samples to 7% of the main thread's. |
| Huge pages for Python's heap | No gain: 19.6 against 19.8 s on one log. |
| Shifts in place of strided stores, to unpack columns | No gain: 2.4 against 2.8 ns on long columns, and slower on short ones. |
| A second process that folds, and passes the gate a thinned log | Not built. By estimate it needed two more processes, and more cores than the leader's machine had left. |

Two things about threads were not obvious. `numpy.fmax.at` holds the interpreter for its whole run, so the sieve
stores plainly and repairs the few rows that came out low. And each short numpy call on a thread waits for the
interpreter, so frames are decoded many at a time.

The sieve's test compares checkpoints with a plain gate's after every batch. It found that a batch sifted ahead can
name series from an inventory that the gate has not reached. Removing each of the sieve's conditions in turn also
showed that one, about samples with a source, was never needed.

What was left was deciding: several proposals, counts, a claim and a result for each of 12,000 incidents, all in
Python, with no one hot spot. Threads cannot help that. [Its cost](cost-of-deciding.md) was cut later. Sharding the gate
by target was not tried.

## After the kernels

Every run is the storm at ten times, on 25 virtual machines, with seed 1. Each row is one run, and no promise was
broken. Rows with the same letter share their machines.

| change | machines | run | p99 at peak | ack p99 | missed |
|---|---|---|---|---|---|
| The fold, packing and feeds in C, and cheaper deciding | A | 60 s | 9.4 s | 6.0 s | 36 |
| A second group's votes, later undos, huge pages, tighter kernels, and Debian's Python | B | 60 s | 6.3 s | 4.8 s | 0 |
| The same, with the leader losing power | B | 60 s | 6.3 s | 4.3 s | 0 |
| A [window](overload.md) of 1,200,000 events, not 4,000,000 | B | 30 s | 5.7 s | 4.1 s | 0 |
| A window of 1,500,000, senders that back off at once, and fair shares at the gateways | B | 30 s | 4.2 s | 2.6 s | 0 |
| The same, and late votes begin no case | C | 30 s | 11.5 s | 10.1 s | 18 |

**Lag makes its own work.** Alone on one of B's machines, a gate applied the whole storm's log in about 8 s. In place,
the gates needed about 13. A count of that log's records showed three duplicate claims for each claim, because an executor's
turn is shorter than the gate's lag. It also showed up to 160 batches a second stored twice and skipped, because the
load generator's patience rose too slowly. So part of the fifth row's gain is a better-behaved sender, and the three
changes in it were not measured apart.

**The machines matter more than any of it.** C was one of three clusters run side by side. There the load generator,
unchanged, used 27 to 33% of a core for work that took 13 to 19% on B. The last row is taken to be slower cores, but
the same commit was never run on both. Nine runs on those three clusters tried five switches in combination:

| switches | p99 at peak, by cluster |
|---|---|
| None | 11.5 s (first) |
| Longer turns for executors, uncompressed feeds, fewer and larger passes | 10.9 s (first) |
| No second group, uncompressed feeds, no garbage collection in the gate | 9.3 s (first) |
| No garbage collection, larger passes | 10.6 s (second) |
| No second group, longer turns | 8.3 s (second) |
| Longer turns, uncompressed feeds, no garbage collection | 8.8 s (second) |
| Uncompressed feeds, no garbage collection | 9.4 s (third) |
| No second group, larger passes | 9.3 s (third) |
| No second group, longer turns, no garbage collection | 9.7 s (third) |

Leaving out the second group helped on two clusters and not on the third. None was adopted on that evidence.

Cheaper guesses were tried by running a gate's server flat out over 7 s of a recorded storm, on six idle machines.
It took 8.4 s, of which deciding was about 5.

| guess | result |
|---|---|
| The threads that decode and deal save most of their 4 s | Wrong. With no threads it took 8.8 s on one set of machines, and a tenth to a quarter longer on two others. They slow the main thread. |
| An interpreter built with profile-guided optimisation is a quarter faster | 6% |
| Pinning the main thread, a 5 ms switch interval, reads of 0.5 or 8 MB | Within the noise |
| Keeping large arrays on the heap | A sixth of the page faults, and 4% off the main thread. Kept. |

Trying Debian's interpreter found a bug. On Python 3.11.2, a timeout after a failed task group cancels its task, and six
of one cluster's 20 workers stopped joining for good. One run on 15 machines was void: ten machines left over from an
earlier cluster kept dialling it, and its log processes ran at a whole core each.

## Before the feeder

Commit `7db5414` had two sets of machines, each rented once. On the first,
p99 in three storms was 4.38, 3.38 and 4.93 s. With the leader losing power it was 5.64, 5.31 and 8.31 s, and with a zone cut
off 5.01, 6.62 and 5.09. Acknowledgement p99 was 1.6 to 7.1 s. Both goals were missed, which led to [the feeder](feeder.md).

Cores were timed directly this time, with a short Python loop. It took 25 to 27 ms on the first set's log members. On
the second set's it mostly took either about 30 or about 58 ms, and a storm on 50 machines, with four slow members,
gave 12.5 s. So the load generator's CPU share, which the section above relies on, is a poor gauge: on the first set the load
machines took 25 to 53 ms beside those fast members.

Two results are unexplained. Fifty machines did not stay ready at 5,700,000 events a second, where twenty held
6,800,000. And a flood of text took 270,000 a second on 15 machines, a third of what 0.1.0 took on 25 others. Those 15
had carried an artificial delay until a minute before, and that it was gone was not checked with a probe.

## Measuring it

Reading back and checking 100,000,000 events took 72 s and 237 s, so runs had been kept to 38 s. The log now travels
as zstd pages, and the checker's workers start together: 15 s and 60 s. The generator sent 6 to 13 ms late at p99 on
A and B, and at most 31 ms on the slow clusters.

## The rival

This comparison was made on 0.1.0, on 25 machines. With text the leader is the ceiling,
at under 1,000,000 events a second of 200 digits each. Three rivals were
considered.

| rival | what it takes off the leader | built |
|---|---|---|
| Followers relay entries | Three of its four copies. Every member still stores every byte. | No |
| Stripes, with a log of cuts | Everything, at the price of races between evidence and control records | No |
| Text stored beside the log, with only a pointer in it | All text. Order, deduplication and the gate are untouched. | Yes: `experiments/text-off-leader` |

It took 3,700,000 to 3,960,000 events a second against 790,000 to 960,000, with the same failover (0.41 against
0.43 s), and the checker read every text back. Its first two runs stored nothing, because a type that it patched had
changed.

It was not adopted. It does nothing for the gate, which is what misses the goal. One log carried the numeric burst with
1.7 times to spare (1.47 in the last measurement, on mixed cores, where the gates gave out and the log did not). And its 128 lines leave out what makes the log trustworthy: nothing repairs, scrubs or archives
its three copies, and a pointer in the log names machines that may be removed. A fleet whose evidence is mostly text
should reopen this.

With the feeder, on 25 fast machines, one log held 9,400,000 numeric events a second (1.57 times the burst) and took
11,600,000 in a flood. With text it took 1,430,000 in overload, and the rival 3,750,000. So the 270,000 above was not a
regression in the code.
