# Partitions that do not affect one another

Members with different numbers of shards vote on the same marks and seals. So a shard that sees only its slice must say exactly what a whole gate does.
[Bug 545](bug-545-impure-partitions.md) showed that it did not. Each dependence had to go one of three ways.

| way | used for |
|---|---|
| The dealer settles it | A vote's cause, which may be any service. Retractions' series |
| Shards send parts, and the arbiter adds them up | Silent hosts, counts of silent series, lost series |
| A survey: shards send parts to the dealer, and all get the sum | Signs of life, second exporters, the number of variants, the fleet's size, each ration's shares |

Every shard holds the facts of hosts and tenants, since a renamed host takes over another's. A policy whose host actions read instances' signals runs on one shard.

## Why a survey

The plan was that nothing flows back. But a sign of life is read inside the fold, where it decides whether a fact's alert is believed, and that is sealed.

| option, none of which was built | why not |
|---|---|
| The arbiter adds up signs of life | Facts and levels would have to be conditional on what only it knows |
| The dealer notes when each host was last heard | A sign needs one series that has gone on without a pause, and stale markers end single variants. That is a second table of rows, paid for by every event |
| Hosts' owners also get their instances' rows | It doubles the fold |

A survey is a wait for the slowest shard, once in 200 rounds. It took 1.6% of a shard in ordinary traffic. Its price is that those things are up to 5 s old, also in a gate of one process.

## Rations

A 64th of each ration would have left one crowded partition with 4 rollbacks a second. So a share is the larger of a partition's part of the fleet and its part of the last survey's demand.
The burst is 1.5 times the share, so that over 99% of 1,500 random services pass at once. A flood therefore begins with about 2,300 and not 1,500, and its rate is up to 6% higher.
Work that all falls in one partition of a large fleet waits up to 5 s, which it did not before. Samples of unlisted pods cannot wait, so their burst is 8 times the share.

## Vetoes on targets that return

The dealer used to ask the arbiter at each patch that brought a target. Reporting a recovery for every new target would poll for ever those that never send samples.
But a veto can wait only on a need whose symptom has not gone. So a shard remembers the needs whose targets left in that state, for as long as a veto lasts.

## What the test found

The first 8 seeds passed at once. The next 132 found two more impurities, both at policy edits: a line kept the needs of a kind that had gone, and a host
took its date from the first of its instances in a slice's own order. Reading that code showed a third: a condition that changes from a host's signal
to an instance's hands its debts to other shards. The dealer now makes such an edit on one shard.

Another 230 seeds, with more sorts of condition, found two more. Pages after a halt came in another order. And a shard that was opened again just after
a machine had joined was given an outdated attendance, and raised. The next 250 found one: a verdict that an edit hurried named a series
that the slice had just dropped. So more may remain. `test_rare_orders.py` keeps five of the six, since the usual 8 seeds seldom meet them.

## Figures

From replays of one recorded hard storm at Northgale's size, on a host at a load of 30 to 50.

| | |
|---|---|
| Each of 8 shards, as a share of the same code's gate in one process, in turns on one core, one run | 0.103 to 0.125 in the storm, and 0.099 to 0.149 in ordinary traffic. Marks and seal were the same |
| Skipping what most patches do not need: censuses of other services, timelines of one notice | 0.93 to 0.96 of a patch's whole cost. Equal code read 0.99 to 1.04 |
| A fact on a series with up to 64 variants | 97 µs, and then 48 |

The rest of a shard's profile is flat: the C fold is an eighth of it, and verdicts, levels and patches are each about a sixth, in many small functions. 0.7.0 was not measured, since the log is in a later format.

## The cycle in `evidence/`

Helpers took the whole of `Observations` and changed it. They now take `Readings` to read and `Changes` to record, and `make lint` refuses a cycle.
`Changes` calls its watcher at once and returns no list, because a recovery is judged at the event that shows it. The replay's digests stayed the same.
But that replay has no restore, and the split left restored folds telling the wrong censuses of changes, for ten minutes. A test of a wide service caught it.
