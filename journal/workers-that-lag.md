# What a worker and a shard do in a storm, and what a lagging worker leaves out

## The problem

Shards and workers take about three quarters of a storm's CPU, and p99 follows CPU. At four times the brief's size, one `hard-storm` filled all of 32 quiet cores: at its peak workers took 11.4, shards 6.7 and deciders 3.1.
Gateways then held the senders back, and p99 was 15.8 s. The goal was to take an action with its votes from 19 ms to 10. **That is missed by far.**

## The profile is flat

A recorded hard storm, replayed through one whole worker and one shard, has 2,760 decisions in ten seconds.

| | worker | shard |
|---|---|---|
| Function calls | 7.5 million | 4.6 million |
| The fold in C | 11% | 17% |
| The next costliest line | 1.7% | 2.5% |
| Readings of a need | 12,000, for 4,200 calls | 8,900 |
| Surveys; patches; verdicts | 17%; 13%; 7% | none; 20%; 10% |

Counted by cause, nearly every reading follows a real change: a run that grows, a slot that opens, an action that ends. No large class of them is needless.

## Each change by itself

CPU as a share of the commit before, raced on one core at load averages of 22 to 123.

| change | part | ordinary | storm |
|---|---|---|---|
| A host's rows are read with `struct`, a question reuses its need's census, a patch looks only for needs with watches, and a leaver is packed at once. These were timed together | worker | 0.98 | 0.95 |
| The same | shard | 0.93 | 0.96 |
| An owner's moved instances are a linked list, where each look scanned all recent moves. A need's standing is read once | worker | 1.00 | 0.98 |
| Past 1 s of lag, reserves neither call nor read the evidence until a slot has been open for 2 s. Second groups wait so from 0.5 s | worker, with its lag set to 1.5 s | | 0.80 |
| A worker that is too far behind to vote only folds, and rechecks once | worker, set to be so throughout | | 0.40 |

The first three left marks and votes as they were. The last was prompted by a run on 15 machines in which one machine's workers stayed 52 s behind: they still surveyed and reasoned about needs that had long been decided. It has not run on separate machines.

With the second groups spared, and other work that landed meanwhile, the same storm at four times had a p99 of 12.4 s. That is one run, from before the last two rows.

A fetch of summaries also woke the surveys that had begun to wait while it was under way. In one live storm each, at a tenth of the brief's size, surveys that had to wait fell from 1,155 to 1,060.

## Wrong guesses

- *Taking all needs through one stage at a time would keep the code warm.* A reading took 48 µs either way.
- *The two replicas on a worker could share a survey,* and *a survey that was just fetched for need not name its witnesses again.* Neither gain could be measured, so neither stayed.
- *Lag makes calls:* the benchmark reported 37 for each action. Counted inside the workers, another overloaded storm made 12.9 where it reported 21.7. The likely cause is that a status which times out reads as 0 calls.

## A bad deploy of the whole fleet

The goals were 15 s for the last of 40,000 services, and 5 s for an unrelated drain. **Both are missed, and nothing was changed for them.**
A failing service costs a gate about 1 ms on a busy host, and a worker as much (`python -m benchmarks.bad_deploy`). At the brief's size each is one thread, so the limit is 20 to 40 s even if they did nothing else.

Failing services are looked at 250 a second. Raising that ration was tried on real processes and 32 quiet cores, once each, with a host failing every 2 s. Times are from the deploy, and symptoms begin after 8 s.

| a second | rolled back by 30 s, of 4,000 | services decided by 60 s | escalated | the slowest unrelated drain: in the first 14 s; later |
|---|---|---|---|---|
| **250** | 4,000 | 11,500 | 493 | 9.3 s; 2.3 s |
| 600 | 2,460 | 25,500 | 6,206 | 6.4 s; 6.2 s |
| 1,200 | 1,170 | 28,200 | 36,630 | 7.3 s; 5.0 s |

So a faster line delays the rollbacks that matter, since workers then lag, and the ration stays. It could be fast once the budget is full, but nothing tells a shard of that.
The slowest drains come just after the 40,000 notices, which are one entry and take a gate 3 s.

## What stands in the way

- Halving the cost needs readings, verdicts and surveys done for many needs at once, in columns. No part of that was built.
- A calm patch made 143 Python calls in a shard before the first row above. It still writes its service's ledger, and a series' rows are as large as before.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

A worker that is short of CPU makes fewer calls. Past half a second of lag its second groups wait until a slot has been open for 2 s, and past a second so do all but the first three replicas. One that is too far behind to vote only folds, until it has caught up.
