# Checking runbooks

**The problem.** The checker's policy reader dropped every field that it did not know. It would have judged a ladder as unrelated kinds, and `for_s` as three samples.
Each construct was added from the contract and from the rules that the gate's authors wrote down in words. The gate's code was read only to trace disagreements and to plant bugs.

## Decisions

| question | chosen | the alternative, and why not |
|---|---|---|
| When was an action judged? | Two bounds for each trial: from when it may have been, and from when it surely was. A step is allowed from the first, and required from the second | Reading the time from the gate's marks would take its word for what is being checked. It was not built |
| Label parameters | In force, veto and outcome are keyed by kind and item, and a kind is narrowed to its item's series | A made-up kind for each item would have needed mapping back for every budget, hold, mode and vote. It was not built |
| `metric` and `where` | The checker works out which copies must follow an event, and demands exactly those | Trusting the log's copies would pass any wrong `where` |
| A rate's latitude | It computes every allowed value. Only if they disagree about a threshold is the series in doubt until its next run | Following only the plainest value across late samples and fast clocks gave false alarms |
| The sieve | It drops nothing under a construct that it does not know | Teaching it spans would speed up only policies that no large run uses yet |

Most planted bugs hand the gate a policy in which one construct means something else. That needs no knowledge of the gate's insides, which were being moved at the time. Four replace one of its methods.
All 32 are caught. Ignoring a window's `days` was not caught in 25 seeds. It was replaced by inverting them, and the generator now gives `days` more often.

## What it found

| bug | whose | what |
|---|---|---|
| 823, 827 | The gate's | Wrong outcomes: `helped` on a silent host, and `unknown` on a recovered one with no instances |
| 824 | The gate's | A crash, for an instance's action after a repeated deploy notice |
| 825 | The gate's | A failed undo with a label parameter was never tried again |
| 826 | The gate's | One sample from a fast clock blinded a rate |
| 828 | The gate's | Another unit's healthy run passed for proof of an item's recovery |
| 829 | The gate's | An undo waited for another cause, and nobody was paged |

On fresh seeds (100 to 107, under nine sets of options), 70 of 72 histories agreed. In one, the checker demanded a `no label` page too widely, which is mended.
The other is open, as bug 830. An instance that left is judged by the gate on those first *heard* since, and by the checker on those that *joined* since (`100 items ladders instances`).

## Cost, and checks that changed

A full-size hard storm under the default policy, with 8.6 million events and 2,983 actions, took 78.0 CPU-seconds before and 79.8 after, with outcomes now judged too.
A load with no decisions took 60.3 and 62.5. Each pair raced once on one core, at a load average of 50 to 160 on 32 cores.

Three rules now require less, each as the manual has it. A dismissal is also known by early votes, and by four noes while the need was blocked. A deploy's excuse covers every kind of rollback.
On the same 24 records (seeds 300 to 305: plain, `instances`, `labels`, `rivals`) the old and the new checker both require 429 actions, and give the same verdicts. On the hard storm both require 2,315.
Both object to a rollback in `300 instances` and in `302 labels`, as a look-alike. The first is the checker's [bug 896](bug-896-a-silent-pod-changes-version.md), and the second was the gate's [bug 895](bug-895-firing-through-a-version.md).
