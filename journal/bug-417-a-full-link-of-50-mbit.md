# Bug 417: a leader whose link of 50 Mbit/s is full keeps leading (open)

**Found by** the model-run fixer of bug 350, in storms at the brief's size with the leader's link narrowed in a network
namespace. These are single runs of one seed, on 32 shared cores.

| leader's link | load | new leader | p99 to a decision | later than 15 s | missed or escalated |
|---|---|---|---|---|---|
| Whole | 33 | none | 10.5 s | 0 | 0 of 1,259 |
| 10 Mbit/s | 21 | within 6 s | 5.6 s | 0 | 0 of 1,276 |
| 50 Mbit/s | 51 | none | p50 14.2 s | 43% | 21 of 1,211 |

The last run had the busiest host and no control, so how much of its lateness is the link's is not known. A dead leader and
a starved one were not run.

**Likely cause.** A leader gives way only if it commits under 1 MiB/s. At 50 Mbit/s it commits about 1.5, and a storm needs more.

**Why it is open.** No fix was tried. A higher bound also moves leaders when bulky senders fill every link, and each move
fails the writes in flight. The longer trials of bug 350 may have made that affordable.

**Test.** `tests/known_bugs/test_narrow_leader.py`, expected to fail.
