# A shard's cost in a large fleet, and the arbiter's

## The problem

[On separate machines](climbing-to-a-hundred-times.md), a shard took 0.25 of a thread for 58,000 events a second just after a cold start, and 0.33 for 250,000 in a steady state. In a hard storm at ten times, shards and workers filled the machines. Nobody had told the causes apart.
All times here are CPU time, at load averages of 110 to 210. Ratios come from races, in which the checkouts take turns on one core.

## Cold starts, late samples and strays

`python -m benchmarks.scale.large_shard --seconds 120` has 788,000 series, a million hosts and 79,000 events a second. It has no patches, votes or picking. Each column is one run, before any change.

| ms a second | the first 10 s | steady | steady, `--late 20` | steady, `--strays 0.02` |
|---|---|---|---|---|
| The fold | 40 | 7 | 9 | 17 |
| Looking for silence | 15 | 1.3 | 2.4 | 1.3 |
| Other steps and surveys | 5 | 2 | 3 | 2 |
| Writing seals, one every 30 s | 3 | 14 | 14 | 16 |
| Memory, MB | | 204 | 462 | 229 |

- **A first sample cost six times a later one.** I guessed page faults, and then Zig's `memset`. It was neither: `perf` showed two instructions, which waited in turn for the slot's `due` and for its count of firing rows. The prefetch knew only of rows, and a new series has none.
- **Late samples cost memory, and little time.** So a calm form for late rows was not built.
- **A stray costs about 6 µs,** and rations bound their number. They were 2 to 4% of a shard on separate machines, and were left.
- **A million hosts cost little in a round.** The first count of each host's series takes 0.15 s, once.

| change, by itself | first 10 s | steady | late: first 10 s; steady | a storm's fold |
|---|---|---|---|---|
| Prefetch an empty slot's `due`, and leave its count alone | 0.53 | 1.00 | 0.71; 0.96 | 1.00 |
| Prefetch all of a full row, since those are now the noisy ones. It is measured on top of the first | 0.53 | 0.95 | 0.57; 0.87 | 0.98 |
| Also both lines of a calm row in the batch. Left out | 0.55 | 0.95 | | 0.97 |

These are the fold's time over its time before, in one race each. Together they save 20 ms a second of a cold shard here. That does not account for the 0.25 of a thread, and no profile of that run exists.

## A worker that falls silent made every poll be counted again

A shard counted all its polls whenever the set of voting workers changed. With five healthy workers that never happens, and a tiled log still has five, so no replay showed it.
An overloaded worker misses its 1.5 s, and a large fleet has dozens. In a storm at ten times with 40 workers, recounts took a tenth of a shard on separate machines, against 5% in a replay, where only votes cause them. **So overload made work, in proportion to workers times polls.**

A count asks about workers in two ways: whether a yes's own worker still votes, and how many could vote. It asks the second only under a dismissal, once a cause is named, or to close a round that has not settled. Any other poll is now left alone. The rule reads only the poll, so it is the same in every layout and after any seal.

| | before | after |
|---|---|---|
| Polls counted when a worker with no votes in them falls silent, among 743 | 743 | 68 |
| Finding them among 2,900 watches, with a set of the needs that have votes | 1.6 to 2.7 ms | 0.7 to 2.1 ms |
| A recorded storm with 30 workers and 21 such changes: its busiest second, in three races | 1 | 0.91 (0.86 to 0.98) |
| The whole of that storm | 1 | 0.94 (0.92 to 1.01) |

The last two rows are without the set. The marks and the seal were the same. `tests/gate/test_recounts.py` compares with counting everything, and fails if any one of the rule's four clauses is taken out.

## The arbiter

At thirty times its thread rose from 0.31 to 0.78 in three minutes, which looked like work that grows with standing actions. **In the first minutes it is not.** Seven minutes of the brief's load, replayed through the arbiter alone, took 0.65, 1.0, 1.1, 1.1, 1.0, 0.8 and 0.7 s a minute, while its targets rose to 2,200. That follows the decisions, whose undos and outcomes begin a minute after the first actions.

| for each decision | ordinarily | in an overloaded storm |
|---|---|---|
| Needs considered | 7.8 | 8.7 |
| … that were healthy or had nothing to undo, and were dropped | 3.6 | 2.3 |
| … that were open slots, after a vote or a report | 0.7 | 2.9 |
| Reviews of a target | 4.1 | 1.1 |
| … after a status, which changed nothing | 2.1 | 0.6 |

Each of those follows some news, and the profile is flat.

| change | the arbiter's time | kept |
|---|---|---|
| Small changes of the inventory check their bounds in C or in a loop, and not with NumPy | 0.95 at the brief's size, and 0.93 in a log tiled six times, in which many slots escalated | Yes |
| `is_shadow` looks an undo's action up once | 1.00 | No |

Not asking the commons again after a vote that cannot carry would spare up to a third of a storm's asks. But it moves the moment at which a block is found, and so was not built.

**Two costs do grow with age.** With a hundred copies of that replay's state, which is 223,000 targets, a seal took 1.4 s of the interpreter on its own thread, and a full collection of garbage paused it for 0.6 s. Targets are remembered for an hour, so expect about eight times as much by then at a hundred times, shared among the deciders. Neither was changed.
