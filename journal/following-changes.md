# Following changes in the fold and the workers

## The problem

Every edit made new tables for the whole fleet, read the rest of the pass's frames again, and ended every worker's session. At
100 changes a second none of that can stay.

## The fold

A patch now forgets the series that left and expects those that joined, in place. New tables are made only for a policy, for a
catalog that grows, and when half of the variants' rows belong to subjects that have left. I chose that over a free list for those
rows. Reusing rows would make their order depend on where the state was last restored, and checkpoints must be the same bytes.

A run of samples used to be read under one world. Now it is read once with none, and each frame is put right as the fold reaches
it: a stray may have a series by then, and a reused slot is blanked. My first plan was to do that in place and ship the result to
workers. But a worker would then resolve it a second time, and blank a stray that had been adopted into a reused slot. So the fold
works on a copy of the series column, and workers get it as it was sent.

Measured on 40,000 services and a busy host, moving all three instances of one service at a time, until each had been replaced 20 times:

| | |
|---|---|
| The fold's share of a change | 18 µs, beside the topology's 95 |
| The slowest, within the first two rounds, in which the catalog grows | 300 ms |
| The checkpoint after rounds 2, 10 and 20 | 24.0 MB each time |
| A policy edit | About 40 ms. One took 278 ms, at a load average near 60 |

Over 30 policy edits on five real machines, a worker went from 108 MB to 143 by the tenth, and stayed there. In 0.4.0 it reached 1,241.

## The workers

A session could go on from the log after a gap. With edits in place it would have to judge each logged change as the gate did, refusals
and repeats included. Instead a session now always starts from the gate's world and fold, taken at the position where its feed opens,
and the feed carries the edits that the gate accepted. Workers no longer read the log to catch up. A start costs about 20 ms in the gate to
pack the world and 120 in the worker to unpack it, besides the evidence. Stances outlive a session, so a retraction costs no new calls.

## The feeder

It reads the log by itself, so its world is always a little ahead of the events or behind them.

| option | verdict |
|---|---|
| Deal only as far as its own worker has followed the gate | Not built. It puts the feeder behind the gate, where they now work side by side |
| **Deal what it cannot place to everyone** | Chosen. A series that it takes for absent, or does not know, has few events, and each worker judges them by its own world |

One hole is left. If a subject is removed and added again under another group, both within the feeder's lag, its new readers miss
the events of that moment. Samples heal by themselves, and a fact or a deploy by grafting.

## Successors

I first let an instance that left while firing pass its failure to any instance of its service with under three samples. An instance
that never reports would then count as failing for ever after a scale-in. Now only one that joins in the same change does.
