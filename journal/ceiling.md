# What gives out first

## The guess

The design expected the one leader to be the ceiling, and ten times Northgale to be a matter of adding machines.
For numeric events both were wrong. At 10,100,000 events a second, 1.7 times the largest burst, the leader's log
process used 0.64 of a core. The gate gave out, and at ten times Northgale it still does: p99 time to decision in a
storm is 11 to 12 s against a goal of 4.

## The gate's core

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

What is left is deciding: several proposals, counts, a claim and a result for each of 12,000 incidents, all in
Python, with no one hot spot. Threads cannot help that. It needs the gate sharded by target, or a faster language.
Neither was tried.

## The rival

With text the leader is the ceiling, at under 1,000,000 events a second of 200 digits each. Three rivals were
considered.

| rival | what it takes off the leader | built |
|---|---|---|
| Followers relay entries | Three of its four copies. Every member still stores every byte. | No |
| Stripes, with a log of cuts | Everything, at the price of races between evidence and control records | No |
| Text stored beside the log, with only a pointer in it | All text. Order, deduplication and the gate are untouched. | Yes: `experiments/text-off-leader` |

It took 3,700,000 to 3,960,000 events a second against 790,000 to 960,000, with the same failover (0.41 against
0.43 s), and the checker read every text back. Its first two runs stored nothing, because a type that it patched had
changed.

It was not adopted. It does nothing for the gate, which is what misses the goal. One log carries the numeric burst with
1.7 times to spare. And its 128 lines leave out what makes the log trustworthy: nothing repairs, scrubs or archives
its three copies, and a pointer in the log names machines that may be removed. A fleet whose evidence is mostly text
should reopen this.
