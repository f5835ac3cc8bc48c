# Refusing by the gates' lag

[One admission controller](one-admission-controller.md) has since replaced this design.

Bugs 1112, 1061, 436 and 188, and the part of 901 that broke a promise. Model-run fixers found them, in [overloads](twice-the-load.md) and on busy hosts.

**Problem.** Past its capacity a cluster should refuse evidence, and decide in time on what it took. Three things got past the gateways' window:

- Modest senders, up to 50,000 events a second at each gateway. That is far more than a starved gate folds, and incidents come in by them.
- Patches, which nothing paced.
- Everything, once the gates were 3 s behind. The window then took them for hung, and opened again.

A feeder also said only how far it had dealt, so nobody noticed workers in other processes falling behind.

**Fix.** `gateway/intake/admission.py` times how long the head of the log takes to pass most gates and workers. Once that is over 1.5 s and growing, the gateway lets only so much be unfolded as the gates
have lately got through in a second, and less the later they are. The rest gets 503, the largest senders first. Since it goes by what was really folded, wrong weights and the work of incidents count too.

## Options

| option | result |
|---|---|
| Refuse everything while the lag is long | Not built: a gate that hangs, or pauses for a seal, would shut out ordinary load |
| Limit the rate, and let what was taken fade by itself | Senders' batches grew until they were as much as before, and the lag stayed at 3 to 6 s |
| Limit the rate, with a debt that must be paid off | The lag swung between 0.5 and 5 s. In the model, 6 of 12 seeds were stale after 20 s |
| Limit what is unfolded (kept) | Mostly 1 to 2 s, with spells of 4 or 5 s when a sender's backlog came in one batch. In the model, none of 80 seeds was stale after 20 s |
| Ask as a request arrives | Those that had already queued still went in. At six times the model's capacity, votes were stale until 27 s |
| Ask as its frame leaves (kept) | Until 10 s |

**A wrong guess.** The first run of the old code missed nothing, and seemed to decide sooner than the new. Its `resume` had not been answered for 67 s, so it had been stopped for most of the run.

## Results

These are `benchmarks/faults/overload.py`, one run each, on a shared host. The first four rows have 500 patches and 50 incidents a second, with five machines on two cores (scale 0.25, seed 11106).
The next two have 2 million events a second on one core (scale 0.2, seed 11103).

| run | code | load average | required | missed | escalated | `resume` answered, s | patches taken a second | ready |
|---|---|---|---|---|---|---|---|---|
| No stops | Before | 68 | 1,466 | **494** | **953** | | 36 | 18% |
| | After | 77 | 1,564 | 0 | 0 | | 23 | 43% |
| Two stops | Before | 22 | 1,091 | 0 | 0 | **67**, 3.0 | 38 | 9% |
| | After, asking on arrival | 62 | 1,535 | 0 | 0 | 1.4, 4.0 | 27 | 48% |
| A flood | Before | 37 | 101 | 0 | 0 | 4.4, 5.6 | 3 | 21% |
| | After | 100 | 98 | 0 | 0 | 2.5, 4.1 | 5 | 67% |

In the last run one stop took 1.24 s. `tests/gateway/intake/test_admission.py` runs real intakes against a model of the gates. There a storm of 600,000 events a second lasts 40 s:

| the gates fold | before: worst lag | stale until | after: worst lag | stale until |
|---|---|---|---|---|
| 300,000 | 1.9 s | | 1.9 s | |
| 150,000 | 3.4 s | 157 s | 3.4 s | 5 s |
| 100,000 | 43 s | 238 s | 5.9 s | 10 s |
| 50,000 | 279 s | 477 s | 19 s | 26 s |

The control is ordinary load on the same two cores, which it fills to 79%. None of its 9,583 requests was refused, and every action came in time.

**Cost.** In the first overload, samples were refused for up to 15 s at p99, where all had been stored within 2 s. So 3% of actions came over 15 s after their samples were first sent, against 92% before.
A gateway that takes over 1,000 events a second makes ten more small calls twice a second.

## What is left

- The first seconds of a sudden overload still go in by the wide window, which a healthy storm needs. The expected failures of 1061 and 436 in `tests/known_bugs/test_overload.py` hold that.
- One body is folded whole. 20,000 deploy notices take a gate about 4 s of CPU time, so with under a third of a core it is late, and no refusal afterwards helps.
  That decides `flood_of_facts` and `flood_of_deploy_notices`. Side by side on six shared cores, the slowest drains were 8.7, 13.1, 9.9 and 10.2 s before, and 9.9, 13.6, 10.3 and 11.0 s after.
  One after the other on three cores, at a load average of 100, they were 10.2 and 10.8 s before, and **17.4** and **19.7** s after. That difference was not traced. On one such core, 6 of 10 drains were late, with no run of the old code beside it.
- Senders that put their whole backlog into one batch can still stall a very slow cluster, since a request of any size gets in once little is unfolded. Workers were patched to sleep 1 s for each 1,500 rows:
  of 78 actions the old code missed 24 and escalated 62, and of 94 the new one missed 9 and escalated 41. At four times that size and speed, it missed 15 and escalated 54 of 96.
  `experiments/overload/rest_after_a_stall.patch` keeps large requests out for 3 s after each stall. Alone it did not help (14 missed, 74 escalated), but it showed the limit lapsing during one long pass, which is fixed.
  With both, none of 78 was missed and 33 were escalated. It was left out, since no run shows what it adds.
- Each gateway always takes 1,000 events a second. That has an expected failure in `tests/known_bugs/test_late_under_load.py`, and so do those batches.
- Gates that are behind cannot be told from gates that hang until they have passed a probe.
