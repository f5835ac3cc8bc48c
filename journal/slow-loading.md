# Slow loading must not move groups

## The problem

At thirty times, on 25 machines of 8 cores, a cluster with no load took eight minutes to become ready, and under load its workers kept loading again. One zone's logs had these lines, over and over: *its session has ended*, *its groups have moved*, *its share of the events was closed*, and *the feeder starts over*.
Some workers held 2 GB, which is seven times their fair share.

The roster's rules were written for workers that load in a second. Each was a fair answer to one worker's failure. But all of them answer by moving groups, and in a large fleet a move makes every worker that it touches load afresh. So loading caused moves, and moves caused loading.

| | what happened | the rule now |
|---|---|---|
| 1 | A machine's new workers took over 3.5 s to start. They were "silent in three zones", so all their groups went to the few that had been heard | A worker that is starting or loading has the usual 20 s, and never less |
| 2 | The zone was placed again as each of its machines asked for workers | A zone waits, for 10 s at most, until all its machines have asked. Meanwhile a first worker loads nothing |
| 3 | After 60 s in a feeder's queue a worker was "stuck", and lost its groups for ten minutes | Loading does not count, for three sessions and ten minutes at most |
| 4 | Once all of a zone's workers were stuck, its member got all the groups | If half of a zone is stuck, on several machines, nothing moves |
| 5 | That ended the member's session, and with it the feeder's feed and every share | The feed outlasts the session, except after an entry has been set aside |
| 6 | A worker whose session had ended was silent until a gate told it so, and gates were busy | Its reports still show that it is alive, and it goes on sending them between sessions |
| 7 | A feeder made all its openings at once, so each took as long as all of them, and timed out | It makes two at a time, and tells the others that it is worth waiting |
| 8 | A worker never read ahead while it loaded. Its reader began before the stream was open, failed in silence, and ended. So under load, 20 s of loading lost it its share | It reads ahead from the opening on, and keeps pulling while it works off the backlog |
| 9 | After a restart, the first worker of a zone or a machine to join got the groups of all the others | Its join gives those 20 s to follow, once |

I found 8 and 9 by reading, and not in those logs. Also, a zone is not balanced while any of its workers loads, and the next zone's turn waits for that.

## What it cost

Two promises have new exceptions. Groups that are silent in three zones still move after about 4 s, but not from a worker that was last heard loading. And a worker that loads for longer than 60 s keeps its groups.
[A review](review-of-changed-promises-for-scale.md) then narrowed the first: up to 200,000 services, it holds only while another worker of that machine is heard.

One stored log of 373 has another transcript: `simulated-groups_move-0`. It had recorded the first row's fault, since its workers took 5 s to start. Their machines' first processes got the groups, and voted. Those votes no longer count, so the replay has 10 actions and 3 decisions fewer.

## What failed

- At first, a first worker's join gave its silent mates 20 s every time. With dead mates, the groups then went back and forth for good, since each move causes a join. An older test caught that.
- At first, groups with no worker never waited for a resize. At a first start none has one, so the model in `tests/scale/test_slow_loading.py` loaded shares of up to 2.8 times the fair size.

## Measured

Fifteen machines with 30 workers ran at five times on six shared cores, at a load average of 100 to 150, with no events. It is one run, and the old code was not run beside it.

| | until every worker votes |
|---|---|
| The first start | 36 s |
| A machine is killed | 28 s, of which 20 are the wait for it |
| It returns | 12 s |
| All are killed and started | 28 s |

No feeder started over, and no worker loaded more than once for each event.
