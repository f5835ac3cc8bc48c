# Earlier fault runs

What the chaos runs and the simulator gave on earlier commits, as it was recorded then. The figures for the present code
are in [Chaos](../../docs/testing.md) and [Simulation](../../docs/testing.md#simulation).

## Chaos

These come from a model-run audit, by a model that wrote none of the product. All runs use 40,000 services at
60,000 events/s, and the reasoner at a p99 of 8 s. Power loss dropped unsynced writes.

| | one host | one host | five machines and a client |
|---|---|---|---|
| code of commit | `502d029` | `b196284` | `502d029` |
| hardware | 32-core Xeon VM, shared and busy | The same | 4-core VMs over TLS, and an 8-core client |
| load | 6 runs, 42 minutes, 215 million events | 2 runs, 10 minutes, 45 million events | 470 s, 36 million events |
| faults | 365 | 93 | 19 |
| promises broken | 0 | 0 | 0 |
| required actions | 57,019: 2 missed, 12 escalated | 12,961: none missed, 1 escalated | 12,068: none missed, 2 escalated |
| look-alikes acted on | 8 of 6,079 | 2 of 1,445 | 2 of 1,148 |

`b196284` differs only in how a starting gate waits for a peer's checkpoint. The two missed actions were in a
hold-down that one outage had prolonged, and their symptoms ended during the next.

The runs on one host were `galewatch chaos DIR --seed N --duration S`. In the first column, each kind of fault came
up 9 to 20 times. A `kill all` and its `stay down` count as two, as do a `forget` and its `split`.

| commit | seconds | seeds |
|---|---|---|
| `502d029` | 540 | 101, 104 with `--no-settle`, 105 with `--overload 10` |
| `502d029` | 300 | 107 with `--no-settle`, 108, 109 |
| `b196284` | 300 | 110, 111 with `--no-settle` |

With `--no-settle`, 5 to 6% of actions ended `unknown`. In the first column a machine came back 71 times with a wiped,
rolled-back or damaged disk, and was ready within 19 s each time. In the 27 of those where no fault touched the
leader or a single link, there was no election, and no gap in acknowledgements over 0.4 s.

The five machines were recorded as in [A cluster elsewhere](../../docs/testing.md#a-cluster-elsewhere).

| fault | acknowledgements |
|---|---|
| The leader's disk at 10 operations a second for 22 s | No gap over 0.6 s. Another machine took the lead |
| The leader's disk full for 18 s | No gap over 0.6 s. Another machine took the lead |
| All five disks full for 14 s | Stopped, and `waiting_for` said why. Resumed within 1 s of space returning |
| Power loss of one machine (twice, once with a wipe), and of two | No gap over 0.6 s |
| Power loss of three, and of all five (three times, twice with only three back) | Resumed within 3 s of the restart |
| Five partitions that left a majority: two from three, one way, one link | No gap over 0.6 s |
| A partition that left no majority | Resumed within 1 s of healing |
| Two clocks an hour ahead and two an hour behind, through two of the partitions and a power loss | No further gap. Log time stayed within 0.5 s |

### While machines change

Five runs of 8 to 10 minutes each, on the same shared host, at commits up to `3066d0d`. Seed 3 ran with
`--changes`, and the others named changes and a few faults with `--fault`.

| seed | `--scale` | added | removed | replaced | healed | rolling restarts | commands killed | other faults |
|---|---|---|---|---|---|---|---|---|
| 3 | 0.05 | 3 | 2 | 3 | 2 | 2 | 4 | 64 |
| 6 | 0.5 | 6 | 4 | 5 | 4 | 5 | 11 | 43 |
| 7, with `--no-settle` | 0.05 | 5 | 4 | 4 | 4 | 0 | 6 | 37 |
| 8, with `--orders` | 0.05 | 10 | 9 | 9 | 0 | 0 | 14 | 36 |
| 9 | 0.2 | 5 | 4 | 4 | 4 | 4 | 6 | 24 |

No promise was broken in their 37 million events. Of 11,628 required actions none was escalated, and two were missed,
both under `--orders`. A local run has no TLS, so it never rotates credentials: `tests/scale/test_rotation.py` does.

### Three times the capacity

    PYTHONPATH=src python experiments/overload/measure.py run --cores 27 28 29 30 31 --seed 21

This pins all five machines to five cores of the same host, and measures what they can store: 1.09 million
events/s. On top of the fleet's usual load, it then floods them open-loop up to three times that for 60 s. The
leader is killed 20 s in, and started again 10 s later. One run, at commit `7adad36`:

| | before | in the flood | from 25 s after it |
|---|---|---|---|
| Events/s offered | 60,000 | 3.3 million | 60,000 |
| Events/s stored | 60,000 | 1.0 to 1.7 million | 60,000 |
| The fleet's slowest acknowledgement | 0.1 s | 48 s | 0.2 s |
| Resident memory of the largest machine | 650 MB | Up to 1,465 MB | 1,220 MB, and level |
| Machines that say they are ready | 5 | As few as none | 5, with one dip to 4 |

No promise was broken, and the cluster recovered unaided: acknowledgements took under 1 s from 10 s after the
flood. Of 1,991 required actions 11 were escalated, and one of those was missed. That commit gave senders no fair share, so in
the flood an incident waited with its evidence, and its decision came up to 48 s after the event was due.

## Simulation

At commit `e60031b`, 120,000 `log` seeds and 3,000 `system` seeds, each from 5,000,000, all passed.

At commit `3066d0d`, 120 `changes` seeds from 3,000 all passed, at 11.5 CPU-seconds each.

The counts below are from a larger run at commit `83154e2`, on 480 cores of virtual machines, split into ranges of seeds:

    galewatch simulate log --first 3000000 --seeds 120000
    galewatch simulate system --first 3000000 --seeds 9000

| | `log` | `system` |
|---|---|---|
| Seeds | 120,000 | 9,000 |
| Simulated time | 357 hours | 100 hours |
| Faults | 2,748,088 | 176,110 |
| Committed entries | 14,768,249 | 8,701,466 |
| Actions decided | | 108,053 |
| CPU a seed | 0.14 s | 4.6 s |
| Seeds that failed | 1 | 3 |

No seed lost an acknowledged entry, ran an action twice or committed a conflict. One failure was a stall in the
product. All four are fixed:

| seed | cause |
|---|---|
| `system` 3004884 | A starting gate waited 30 s for the checkpoint of a peer that had lost power. Fixed in the product |
| `log` 3029366 | The simulator's one reader chose a frozen machine nine times running. Fixed |
| `system` 3005680 | The simulator gave a machine a folder that left it out, which `node` refuses. Fixed |
| `system` 3003937 | The simulator's clients waited on a machine that it had retired and switched off. Fixed |

How many of those seeds reached some of the rare branches:

| branch | `log` | `system` |
|---|---|---|
| Only a majority was healed | 110,986 | 8,755 |
| Uncommitted entries were overwritten | 46,779 | 3,760 |
| A snapshot was installed | 56,658 | 4,307 |
| A peer exposed a rollback | 7,298 | 384 |
| Members in doubt had to vote | 20 | 0 |
| A replacement finished | 49,603 | 3,107 |
| An attempt was voided | | 3,326 |
| An action ended as `unknown` | | 3,394 |
| A slot was escalated | | 16 |
| A worker was offered a peer's checkpoint | | 4,808 |
| A belief was grafted or dropped | | 540 |
| A retraction was applied | | 3,122 |

## Chaos, before the feeder

These come from a model-run audit, by a model that wrote none of the product. The fault runs use 40,000 services at
60,000 events/s, and the reasoner at a p99 of 8 s. They began on `7db5414`, and led to two fixes of a few lines in
what a machine runs. `ac331c7` lets a starting worker take a checkpoint after a threshold was raised. With `3eb94ed`, the
last, a shadow action lifts no veto. The run on separate machines was not repeated after either. Overload at three times
the capacity was [last measured before 0.1.0](earlier-fault-runs.md#three-times-the-capacity).

### Five machines

Five 4-core AMD EPYC VMs over TLS at `7db5414`, recorded from an 8-core client as in
[A cluster elsewhere](../../docs/testing.md#a-cluster-elsewhere), with `--seed 811 --duration 470 --orders`. Power loss dropped unsynced writes.

No promise was broken in 19 faults and 36 million events. Of 8,118 required actions 71 were
[missed](#missed-actions) and 34 escalated, 32 of them in an outage. 3 of 1,048 look-alikes were acted on.

| fault | acknowledgements |
|---|---|
| The leader's disk at 10 operations a second for 22 s | No gap over 0.2 s. Another machine took the lead |
| The leader's disk full for 18 s | No gap over 0.1 s. Another machine took the lead |
| All five disks full for 14 s | Stopped, and `waiting_for` said why. Resumed within 1 s of space returning |
| Power loss of one machine (twice, once with a wipe), and of two | No gap over 0.5 s |
| Power loss of three, and of all five (three times, twice with only three back) | Resumed within 5 s of the restart |
| Five partitions that left a majority: two from three, one way, one link | No gap over 0.6 s |
| A partition that left no majority | Resumed within 1 s of healing |
| Two clocks an hour ahead and two an hour behind, through two of the partitions and a power loss | No further gap. Log time stayed within 0.5 s |

### One host

Each run was `galewatch chaos DIR --seed N --duration 300`, two to four at a time on a shared and busy 32-core Xeon VM.
Together they had 539 faults and 385 million events. The counts are the present checker's, which
passes every record but (e). The last column is the result at the time. Two more runs on `ac331c7` were stopped unjudged
when its successor came.

| product | seed | options | faults | required actions | missed | escalated | look-alikes acted on | result |
|---|---|---|---|---|---|---|---|---|
| `3eb94ed` | 841 | | 40 | 6,745 | 0 | 0 | 0 of 740 | Clean |
| `3eb94ed` | 842 | `--orders` | 38 | 5,233 | 37 | 1 | 4 of 710 | Clean |
| `3eb94ed` | 843 | `--orders --no-settle` | 36 | 5,586 | 28 | 11 | 2 of 686 | Clean |
| `3eb94ed` | 834 | `--orders --changes` | 36 | 5,483 | 1 | 30 | 2 of 800 | Clean |
| `ac331c7` | 831 | | 42 | 6,794 | 0 | 0 | 1 of 746 | Clean |
| `ac331c7` | 832 | `--orders` | 34 | 4,408 | 13 | 0 | 0 of 744 | Clean |
| `ac331c7` | 833 | `--orders --no-settle` | 35 | 4,684 | 18 | 0 | 2 of 701 | Clean |
| `ac331c7` | 834 | `--orders --changes` | 19 | 4,274 | 55 | 1 | 0 of 652 | **Failed** (d) |
| `ac331c7` | 834 | `--orders --changes` | 31 | 4,822 | 40 | 0 | 2 of 616 | **Failed** (e) |
| `ac331c7` | 835 | `--orders --changes` | 29 | 5,725 | 46 | 13 | 3 of 675 | Clean |
| `7db5414` | 801 | | 37 | 6,756 | 0 | 0 | 1 of 740 | Clean |
| `7db5414` | 802 | `--orders` | 27 | 5,456 | 34 | 1 | 2 of 633 | Clean |
| `7db5414` | 803 | `--orders --no-settle` | 22 | 4,104 | 6 | 36 | 0 of 748 | **Failed** (a) |
| `7db5414` | 804 | `--orders --changes` | 27 | 5,065 | 28 | 37 | 2 of 739 | **Failed** (b) |
| `7db5414` | 805 | `--orders --no-settle` | 22 | 4,830 | 30 | 19 | 1 of 707 | Clean |
| `7db5414` | 806 | `--orders --changes` | 23 | 5,595 | 14 | 6 | 2 of 637 | **Failed** (c) |
| `7db5414` | 807 | `--changes` | 41 | 6,765 | 0 | 4 | 0 of 744 | Clean |

No run lost evidence, ran an action twice or committed a conflict. [The journal](audit.md#the-third-audit-the-release)
has more on the five that failed.

| | what failed | cause |
|---|---|---|
| a | `NEED_DECIDED`, once | The checker. It wanted a second decision on going live, 0.6 s after a dismissal in shadow mode |
| b | `NEED_DECIDED`, once | The checker and the manual. They took a host for clear that had begun to fail when its threshold changed |
| c | The machines were never all ready at once within 60 s of `kill majority` | Most likely starved: simulations shared its cores, and gates that needed a third of a core fell behind. It also met the bug that `ac331c7` fixes |
| d | A healed worker did not get 1,200 groups back | The harness. An edit had retired a group, and the worker had all 1,199 |
| e | `ADMISSIBLE` and `ADMISSIBLE_AT_PREFIX`, for one action | The product. The agent took an action that a person had cancelled, and had then asked for in shadow mode. `3eb94ed` fixes it |

On `3eb94ed` a machine came back 30 times with a wiped, rolled-back or damaged disk, and was ready within
21 s each time.

### Missed actions

None was missed in the four runs without `--orders`. All 421 in the other runs were traced.

| missed | why |
|---|---|
| 407 | The service was already failing at its deploy, and its threshold changed about then. The checker starts its count again at such a change. The replicas remember, and dismiss the rollback as a look-alike |
| 1 | The same, where one of its failing instances was out of the inventory at the deploy |
| 9 | Escalated in an outage |
| 4 | Drains in shadow mode, where other shadows had used up the fleet's budget |

### Upgrading from 0.1.0

    python -m tests.formats.upgrade DIR --release c5fe87a --seed 823

This restarts seven machines in turn under a tenth of the load, and then switches the gate's rules. It broke no promise
at `3eb94ed`, nor at `7db5414` with seed 821, nor at `ac331c7` with `--seed 822 --order n6 n7 n5 n4 n3 n2 n1`.
