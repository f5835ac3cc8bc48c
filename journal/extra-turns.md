# Extra turns after a bad deploy of the whole fleet

**Problem.** After a bad deploy of all 40,000 services, the last had its decision 150 s after the first symptom. The goal is 15 s, and 5 s for an unrelated drain.
Failing rollbacks left the shards' lines at 250 a second, which is what replicas can surely vote on. But once the default budget's 4,000 are taken, the other 36,000 are only told `blocked`, which takes no votes.
[The bug's entry](bug-190-a-bad-deploy-of-the-whole-fleet.md) has the earlier work.

## Options

| option | verdict |
|---|---|
| A larger ration | Not built. At 3,000 a second about 24,000 slots would be open before the budget is full, and each would wait for votes or for its 13 s. With no budget, most would be escalated |
| Tell the shards that a budget is full | Not built. Budgets have pools by site or label, which lines do not know. And a stop, a hold or a look-alike makes needs just as cheap |
| Ration the opening of slots in the deciders | Not built. A need that waited there would be judged twice, and they would all wake in one round when the budget fills |
| A window of open slots (kept) | While a line is backed up, the dealer reads the number of open slots from the commons' reply ten times a second, and gives turns to fill a window of 1,000. It need not know why slots close |

A rate by log time cannot know how fast the machines are, and 5,000 turns a second are more than a busy gate can do. So turns are given only while most workers' prefixes are under 0.7 s old.
Those are in the log, so every gate reads the same, and they age when either the gates or the workers lag. The old ration stays as the floor, so dead replicas still lead to escalations and pages.

The dealer waits for the arbiter only after a survey has found a line over its ration. So ordinary days and storms pay nothing, and no stored log's decisions changed.
Turns hurry verdicts, so the marks note them, and a reopening repeats them.

## What each change gained

`python -m benchmarks.bad_deploy`, on virtual time. Each row is one run, at a load average of 108 to 164, which about doubles CPU times.

| | the last decision | the gate's CPU time from 11 to 18 s | slowest unrelated drain |
|---|---|---|---|
| Before | About 150 s, by the ration. At 12 s, 5,173 were decided | | 1.5 s |
| Extra turns | 17.5 s | 20.7 s | 1.5 s |
| And the verdict is taken before the first reading | 17.4 s | 15.9 s | 1.2 s |

A need used to be read and told to its decider before its verdict, and again after it. In a gate alone, with 12,000 services, reading it once took a blocked need from 550 to 480 µs.

On real processes, five machines shared six busy cores, so only 10,000 services fitted. Each row is one run. Times are from the first symptom, which is taken to be two sampling periods after the deploy.

| | load | the last decision | slowest unrelated drain, with up to 0.5 s of polling |
|---|---|---|---|
| 0.9.0 | 155 | 29.8 s | 10.6 s of 15 |
| With extra turns, and all else since 0.9.0 | 138 | 17.4 s | 4.2 s of 8 |

With 40,000 services on those cores the workers lagged throughout, and most slots were escalated, with 1,145 rollbacks in 75 s. Needs left the lines no faster than the ration. **The whole fleet has not been run on enough cores.**

Gates with two shards in their own processes were starved too, at a load average of 120 to 167. In the one run that was metered, the whole cluster got 2.6 cores. In three runs of 7,000 to 10,000 services nearly every slot was escalated,
unrelated drains waited 15 to 48 s, and needs left the lines at about the ration's pace. There was no control without the change. Under a stop, which takes no votes, 9,000 were all blocked within 20 s, and the last 2,000 in 2 s.

`benchmarks/causes.py --seeds 1-6` gives the same results with and without the change: 0 of 119 innocent deploys rolled back, and 0 of 30 guilty ones missed. Its fleet seldom backs a line up. With the ration cut to one turn in each partition, extra turns were considered 550 times, and the results were again the same.

## The limit

The goal of 15 s is missed, and two stretches that cannot overlap account for that.

1. **The budget takes 10.5 s to fill.** No need may be called blocked before then. Replicas vote on 450 rollbacks a second, since a worker makes 500 surveys a second and is nearly full doing so. Surveys take about half of its time.
2. **The other 34,000 take a gate about 450 µs each** at this load, so 15 s, and perhaps half of that on an idle host. At this size the gate is one process. The profile is flat: the reading 36%, the verdict 22%, the decider 35% and the commons 5%.

So expect 18 to 26 s on real processes. The same 4,000 votes in 7 s, and two shards beside the decider, would meet the goal.

**A wrong guess.** The rations were thought to be fixed numbers that would bind at a hundred times. Those in the gate already grew with the fleet.
Only the leader's ration of facts and notices did not. By arithmetic, a hundred times sends about 1,100 notices a second, of 4,000 allowed, and a storm several times that. It now grows with the shards that such a fleet is given, to 32 times.

**Left.** The floor of 250 a second does not back off, so a starved cluster opens slots that it cannot vote on. Workers take head starts on rollbacks that are far back in a line.

**Tests.** `tests/gate/test_extra_turns.py`. It failed for each of five planted mistakes: no turns, no window, no check of lag, one shard's backlog ignored, and turns left out of a reopening.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

A rollback that the arbiter takes for healthy may wait in its shard's *line*, so that thousands at once hold up no other decision (`gate/shard/line.py`). After a burst, the failing ones leave the lines at 250 a second for every 40,000 services, which replicas can surely vote on.
While the lines are backed up, the dealer adds up to 5,000 *extra turns* a second, as long as fewer than 1,000 slots are open and most workers' reports are recent (`gate/dealer/extra_turns.py`). A need that a rule blocks keeps no slot open, so those behind a full budget are decided as fast as the gates can go.
