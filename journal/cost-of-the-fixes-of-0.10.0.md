# What the fixes of 0.10.0 cost, and what they were checked against

0.10.0 ends the known bugs of 0.9.0 by family, with one rule for each. [The index](README.md#bugs) lists the families. This entry has the checks of them all together.

## Speed

`galewatch bench hard-leader-killed --duration 36`, with seeds 10201 to 10203, at 40,000 services. The two commits took turns, alone on 32 cores.

| | 0.9.0, `7a7ddac6` | with the fixes, `50571f8e` |
|---|---|---|
| Promises | Kept | Kept |
| Missed | 0 of 6,818 | 0 of 6,843 |
| Time to decision, p50, s | 1.11, 1.39, 1.52 | 1.15, 1.06, 1.30 |
| p99, s | 2.98, 3.61, 3.87 | 3.44, 2.92, 3.41 |
| p99 on fast series, s | 2.94, 5.06, 3.29 | 4.08, 2.32, 6.18 |
| CPU-seconds for a million events | 19.9 to 21.9 | 18.5 to 20.5 |

After the last fix, the same was run with seeds 10301 to 10303.

| | 0.9.0, `7a7ddac6` | with all the fixes, `e06ed8fb` |
|---|---|---|
| Promises | Kept | Kept |
| Missed; look-alikes acted on | 0 of 6,731; 0 of 249 | 0 of 6,756; 0 of 249 |
| Time to decision, p50, s | 1.21, 1.48, 1.47 | 1.12, 1.14, 1.13 |
| p99, s | 3.05, 3.57, 3.66 | 3.38, 3.12, 3.29 |
| p99 on fast series, s | 2.95, 2.80, 3.65 | 2.74, 2.75, 4.35 |
| Acknowledgement, p99, ms | 109, 88, 131 | 95, 139, 92 |
| CPU-seconds for a million events | 20.9, 20.4, 21.4 | 20.6, 17.0, 19.4 |
| Gauge, ms | 55, 55, 96 | 56, 58, 54 |

The median and the CPU are a little lower in most pairs, but the ranges overlap, and 0.9.0's last run had a slow host. So no gain is claimed, and the fixes cost nothing that these runs can show. A machine took about 1.0 GB.

`benchmarks/causes.py` missed 37 of 1,095 both before and after, with as many wrong actions.

## The reported bugs' own programs

Twenty-three of the reported bugs came with a program that stages the bug on real processes, and a control that must pass with or without the fix. At `d86b782e`, 17 programs and 20 controls passed unchanged.

| programs | what happened | why |
|---|---|---|
| Four: an HA pair's copies, a pruned ConfigMap, `do-not-disrupt`, and a node's own taints | The scene did not come about. Copies that set `scrape_interval_s` pass | Unlabelled scrapes of an unknown interval now start no action |
| Two: bugs 2054 and 355 | They still fail. Galewatch pages, and does not act | The same log fits a story in which the action is wrong. A second, model-run reader checked each pair of stories |

Of the programs for bugs of earlier releases, about 130 were run, and not all. Some needed a copy that follows a changed promise: the interval, the implied caps, `--take-over`, or the form of PagerDuty's key.
One, in which another pod passes for a peer, did not stage, and that was not traced.

## What to learn from it

- Model-run testers who had written none of the fixes found about 50 bugs in them. Most were fixed, and [the rest are listed](../docs/known-issues.md). Nobody has tested the testers' own fixes in the same way.
- When the checker and the gate disagree, do not loosen the checker to get a quiet run. [Bug 3252](the-true-rollback-or-none.md#heirs-on-a-shared-condition-2570-and-3120) was a wrong rollback. Playing one story under two policies that should agree found its cause in minutes.
- A rule that holds back when it lacks a fact, such as the scrape interval, also holds back every test and example that left the fact out. Count those before judging the rule's cost.
