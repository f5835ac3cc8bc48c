# Cheaper workers

In a hard storm, a worker of 0.7.0 that runs every group needs a whole core. The goal was half of that, with the same votes.
**It reached 0.65,** ordinarily and in the storm. What is left is flat, as the last section shows.

## Method

`benchmarks/beliefs/replay.py` recorded one hard storm of Northgale on virtual time (seed 4301: noise, 100 changes a second, rounds of 25 ms,
2,254 actions). A variant and the commit before it then played that tape on one core, in turns of 0.2 s of log, three times. *Ordinary* is the 10 s before the storm.
The host's load average was 29 to 91 on 32 cores, so only ratios mean anything. Sockets and the event loop are left out, and the gate's answers are the recorded ones.

## Each change by itself

CPU as a share of the commit before: the median, and the range of three.

| change | groups | ordinary | storm | votes | cost elsewhere |
|---|---|---|---|---|---|
| The series mask follows each patch | ⅛ | 0.99 (0.94-0.99) | 0.89 (0.89-0.93) | Same | None. A whole worker has no mask |
| Summaries in C, with rows only for rollbacks' signals | all | 0.92 (0.88-0.92) | 0.88 (0.86-0.91) | 1 of 1,506 not cast | Each run is taken at once, so a very busy series gives other samples. 15 MB less |
| Traces and lineage compressed | all | 0.99 (medians only) | 1.01 (medians only) | Same | See [below](#reports) |
| Witnesses read in C | all | 0.98 (0.96-0.99) | 0.90 (0.89-0.94) | Same | The rules of a reading are now in `native/witnesses.c` |
| Draws kept until a patch touches them, structs for witnesses, one loop for the odds | all | 0.96 (0.94-0.96) | 0.95 (0.94-0.95) | Same | A list for each host and service that was asked, for 30 s |
| A look at a need reads each instance once, and keeps its plan | all | 0.99 (0.98-1.00) | 0.93 (0.92-0.94) | Same | Plans are kept for 5 s. The gate shares the census |
| Instances near a quorum counted in C | all | 0.97 (0.96-0.98) | 0.96 (0.95-0.96) | Same | In another race the storm gained nothing |
| Of other groups' services, only their deploys' dates | ⅛ | 0.75 (0.74-0.75) | 0.80 (0.79-0.80) | Same | Patches gain nothing if an action on a host or a tenant reads instances |
| Comparing beliefs uses the mask | all | 8-14 ms every 5 s became 6 | | | Timed apart, since the tape has no peers |

Together, against 0.7.0 on the same tape. Its decoders were told to ignore the fields that it does not know:

| | ordinary | storm | calls | reports | resident |
|---|---|---|---|---|---|
| 0.7.0 | 192 ms/s | 1,171 ms/s | 4,581 | 1,310 kB | 378 MB |
| With the bug fixes of 0.8.0 | 1.02 (0.98-1.02) | 1.01 (0.99-1.03) | 4,581 | 1,310 kB | 378 MB |
| And the changes above | 0.78 (0.74-0.79) | 0.74 (0.71-0.75) | 4,582 | 696 kB | 353 MB |
| And the gate's cheaper patches and passes, whose code a worker shares | **0.65** (0.62-0.67) | **0.66** (0.63-0.67) | 4,582 | 696 kB | 355 MB |

`benchmarks/causes.py --size middling --storm --seeds 4301-4312`, once each:

| | wrong rollbacks | guilty missed | calls an action | p99 of the rollbacks taken |
|---|---|---|---|---|
| The commit before the first change | 1 of 353 | 3 of 249 | 9.7 | 6.96 s |
| After them | The same one | The same three | 9.7 | 7.33 s |

A commit from before the gate decided by rounds had no wrong rollback on these seeds, and a p99 of 8.66 s. The wrong one is an outage's first victim.

## Reports

A vote took 845 bytes, and takes 444. Only traces and lineage are compressed, as one field of the report, so the record's type stays in its first bytes.
The summary stays plain, since decisions quote it. Decoding a vote takes the gate 3.6 to 5.1 µs in place of 9.5 to 9.8, and packing takes the worker 10.
A dictionary would halve the bytes again. But it would be part of the log's format for ever, and could only be trained on the stand-in's words.

A worker now reports at most once for each update, in place of pausing 10 ms after each report. **That gained no CPU,** because paced rounds already hold
each append until its round ends. Two clusters ran side by side on four cores (`bench hard-storm --scale 0.05`, load average 95):

| | replicas' cores | p50 to a decision, s | p99, s | calls an action |
|---|---|---|---|---|
| A pause | 0.33, 0.32, 0.34 | 1.54, 1.41, 1.18 | 2.64, 4.10, 2.57 | 12.6, 11.1, 11.4 |
| Once for each update | 0.33, 0.34, 0.34 | 1.52, 1.47, 1.45 | 3.87, 3.07, 2.89 | 12.4, 11.2, 10.9 |

About 100 actions a run cannot tell the latencies apart. It stays because the bound no longer depends on the log's pacing. Behind a slow gate, a vote waits 0.1 s at most.

## What failed, or was left

| idea | result |
|---|---|
| No survey when the premises come to hold, while a call is still in flight | 0.96 in the storm, and 13 more votes. But it made 9 more calls, so it was left out |
| No survey at all during a call that suspects nothing | 0.01 more, and a new cause is noticed only when the call ends |
| Keeping the view of the fleet when a rack changes | It looked like waste. It gained nothing, and 5 votes came too late to be cast: a view that is 0.25 s old makes some wait |
| Skipping the verdicts of other groups' services, and nothing else | A repeated notice takes its quick path only after a verdict, so each scrape would have derived a timeline. That path now knows of them |
| One route for events | Not built, and not measured. Through the feeder, a member's own worker would read and decode the log a second time. Through the gate, its busiest thread would deal rows. It belongs with a dealer that has a process of its own |

The first guess was that a few hot spots held the cost. After the summaries and the witnesses there were none.

## What is left

Shares of the storm, by a sampling profile:

| | share |
|---|---|
| Looks at needs: 29,600 of them, with their censuses | 25% |
| Surveys: 3,000 of them, at 0.4 ms | 16% |
| The fold's and the summaries' loops in C | 15% |
| Patches, which are 32% ordinarily | 13% |
| Verdicts and notices | 10% |
| Questions and the stand-in | 9% |

No Python function has over 3% to itself. Another quarter off needs fewer looks and surveys, which changes when votes are cast, or verdicts taken from the gate, which ends beliefs of a worker's own.

## What a worker cost afterwards

These figures were once in the manual, and have not been measured again.

With noise and churn, on a crowded 32-core host. CPU is in ms for each second. Replays (`python -m benchmarks.beliefs.NAME`) leave out sockets, and make a pass every 25 ms.

| | ordinarily | in a hard storm | MB each |
|---|---|---|---|
| A whole worker of Northgale, live, in one run | 105 | | 260 |
| The same in a `replay`, as the median of three | 77 | 480 | 300 |
| Ten workers together at ten times Northgale, in one replay like `zone`'s | 900 | 6,060 | |

On 15 separate machines at ten times, a zone's ten workers took 5.4 cores in one storm, and 420 MB each after it. Several workers cost more than one, so a machine runs
them only when one would not keep up. A vote takes 444 bytes of the log.
