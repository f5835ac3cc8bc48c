# Tuning that was left out

The work that followed 0.8.0 failed CI, for [bug 2121](bug-2121-a-status-that-was-not-written-yet.md), and the next release was to hold only fixes.
So its fixes, tests, manual and journal were kept, and its tuning and the demo's ladder went into `experiments/unlanded-tuning.patch`.

| kept | left out |
|---|---|
| Bugs 1070, 1150 (the wrong undo), 990, 856, 858, 836, 637, 620, 686, 1110, 1111 and 1131, and parts of 417 and 452 | [Lag must not make work](lag-must-not-make-work.md), [marks between rounds](marks-between-rounds.md), [a decision's hops](a-decisions-hops.md) with bug 1071, [packed deploys and actions](memory-over-hours.md), unhurried patches, and reusing a gate in a hand-over |

The split was by file, since the commits were gone. Those entries, and these with their figures, describe code that had the patch:
[the figures of 0.8.0](figures-of-0.8.0.md), [faults at ten times](faults-at-ten-times.md), [an hour of faults](an-hour-of-faults.md), [twice the load](twice-the-load.md), [slow parts](slow-parts.md),
[upgrading](upgrading-under-load.md) and [growing](growing-under-load.md) under load, and [the audit](tests/audit-0.8.0.md). The commits that they name are not in this history.

The patch shifts the simulator's timing, under which two seeds had been marked as expected failures. Without it they must pass again.

Judging a slot again only when two prefixes are fresh was the close call, since it eases bug 901. It adds capacity, where that bug wants earlier refusals, and it is tangled with the other changes to the arbiter.
