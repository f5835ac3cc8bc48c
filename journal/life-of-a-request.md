# Where an acknowledgement's time goes

## The problem

At 60,000 events/s an acknowledgement took 8 ms at the median and 14 ms at p99, on a disk that syncs in under half a
millisecond. [Earlier work](cost-of-a-request.md) had explained 2 ms of it. The log also used half of all CPU.

`experiments/request_life/stages.py` stamps every request at twelve points, in three kinds of process. Unless it
says otherwise, each figure is from 16 cores of an otherwise idle AMD EPYC virtual machine. Such machines differed
from one hour to the next: 0.1.0 gave a p99 of 11 to 13 ms on one, and 18 to 23 on another. So compare only within
a table.

| ms until, in the middle run of three | 0.1.0: p50 | p99 | with shared rounds: p50 | p99 |
|---|---|---|---|---|
| The generator has woken and rendered | 0.44 | 1.7 | 0.42 | 1.9 |
| The gateway's handler starts | 0.66 | 1.9 | 0.70 | 1.9 |
| Parsed and packed | 0.86 | | 0.82 | |
| At the leader | 0.22 | 1.4 | 0.18 | 1.4 |
| Let in | 0.07 | **4.6** | 0.05 | 0.3 |
| At the second follower | 0.51 | 1.7 | 0.52 | 1.8 |
| Synced there | 1.23 | 4.0 | 1.03 | 4.1 |
| Committed | 0.23 | 1.9 | 0.22 | 2.3 |
| Back at the gateway | 0.25 | 1.6 | 0.26 | 1.5 |
| Back at the client | 0.39 | 1.8 | 0.40 | 1.9 |
| **All, in each run** | 5.6, 6.3, 6.8 | 11.4, 12.3, 12.9 | 5.0, 5.1, 5.2 | 10.2, 10.3, 10.7 |

There was no missing 6 ms in one place. Seven wake-ups each cost a few tenths of a millisecond, and code that has
slept runs several times slower than in a loop. The suspects that were cleared: the gateway's 4 ms gap, which two
producers 25 ms apart never meet, and garbage collection, at under 60 collections in a run.

## Shared rounds

Workers' reports started rounds of their own, on all five disks, and the next events then waited out the 4 ms gap.
Each read also cost a heartbeat to four followers, and four replies. Now:

- The gap is an average, with eight rounds in hand, so events do not wait.
- Records and reads wait for the next events. The commit of those events confirms the read.
- The two followers outside the quorum get entries already committed, and sync them four times a second.
- A write passes through callbacks and one plain thread, where it had passed through tasks, queues and an executor.
- A follower that hears its leader ticks every 100 ms, not every 20.

| a second, five members | 0.1.0 | after |
|---|---|---|
| Syncs | 830 | 630 |
| Appends, and their answers | 1,190 | 920 |
| Heartbeats, and their answers | 640 | 80 |
| Ticks | 250 | 90 |
| The log's CPU-seconds a million events, untraced | 17.9, 18.6, 20.2 | 10.5, 11.3, 11.4 |
| Median age of a decision's prefix, ms | 22, 23, 24 | 27, 30, 30 |

The last row is the price, though those two commits differ in other ways too. No message changed its format.

## The scheduler

Every stage still had a p99 near 2 ms, even those that do almost nothing. `/proc/PID/schedstat` showed why: with
about 14 of 16 cores idle, the log processes waited 0.3 s a second for a core. Presumably the kernel wakes a process
where its waker runs, and does not count a halted virtual core as free. One 20 s run each, with few incidents:

| | p50 | p99 | the log's wait for a core, ms a second |
|---|---|---|---|
| No hint | 4.7 | 9.6 | 295 |
| A 0.1 ms slice for the log and the gateway | 4.6 | 9.4 | 223 |
| `SCHED_BATCH` for the gate, replicas and executor | 4.6 | 8.8 | 200 |
| Both (**chosen**) | 4.0 | 7.8 | 189 |
| Nice 10 for those three | 4.3 | 8.2 | 189 |
| `SCHED_IDLE` for those three | 4.2 | 8.4 | 161 |
| Both, and `fdatasync` | 4.3 | 7.7 | 196 |
| Both, and syncing on the event loop | 4.0 | 8.2 | 268 |

Single runs cannot rank the last five. Nice and `SCHED_IDLE` would starve the gate just when the machine is full,
and the chosen hints change no process's share. Syncing on the loop took 0.15 ms off that stage, but a stalled disk
would then silence its member, and one hiccup of a shared disk could cause an election. `RIVALS` in
`sitecustomize.py` turns these on.

## Cheaper syncs

`syncs.py` appends 2,700 bytes every 4 ms.

| µs | EPYC: CPU | p50 | busy Xeon: CPU | p50 |
|---|---|---|---|---|
| `fsync` through `run_in_executor` | 318 | 433 | 740 | 1,126 |
| `fsync` on a plain thread (**chosen**) | 277 | 414 | 496 | 879 |
| `fsync` on the loop | 299 | 419 | 364 | 629 |
| `fdatasync` on the loop | 203 | 323 | 360 | 603 |
| That, into a file first filled with zeros | 186 | 325 | 303 | 572 |

Filling files first gains nothing here, and `fdatasync`'s gain did not show in the cluster.

## What the short runs had hidden

The 7.8 ms did not survive longer runs with incidents, on another machine: 13.2, 16.3 and 16.9 ms, against 23.1, 18.3
and 19.2 for 0.1.0. Listing the slow requests by time showed three more causes.

| cause | evidence | fix |
|---|---|---|
| A gateway's first read of the log built the columns of names, and `np.unique` imported `numpy.ma` | 30 to 40 ms, one second into every run | Build them with the index, and use a set |
| A checkpoint's one large flush | 127 of 7,799 requests over 10 ms, and 89 with no checkpoints written. One run each | Sync every 256 KiB |
| The host | 486 of 7,799, in a run whose virtual cores waited 4 s for it | None |

## The result

`galewatch bench ordinary --duration 40` on seeds 31 to 33, untraced, with every promise kept. 0.1.0 ran once, between
the first two. The later commit (`326e6b1`) also has native parsing and changes to the gate.

| | 0.1.0 | after |
|---|---|---|
| Acknowledgement p50, ms | 7.6 | 5.0, 4.9, 4.9 |
| Acknowledgement p99, ms | 13.2 | 9.9, 9.1, 9.5 |
| Events a CPU-second | 25,600 | 33,500, 34,500, 33,800 |
| CPU-seconds a million: log, gates, gateways, replicas | 17.4, 8.6, 7.6, 4.5 | 10.4, 7.6, 6.5, 4.1 |
| Time to decision p50, ms | 44 | 56, 52, 63 |

That is under 10 ms with no margin: a machine like the one that gave 13 to 17 would probably still miss. A third of
the median is the load generator and HTTP. The cost is still above etcd's 42,000 events a CPU-second, and what is left
of the log's is mostly the three syncs and six messages that each request needs.

At 5,000 entries a second of 12,000 bytes, on the busy Xeon, the log refused part of the load in three runs of four.
0.1.0 did in two of three, alternated with them, so the shared disk was taken for the cause.

## Idle

Each connection had its own timer. With all of a process's connections on one beat, an idle cluster woke 740 times a
second, not 1,130, and used 0.29 cores, not 0.32 (one run each, on the busy Xeon).
