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

Two promises got exceptions, most of which [have since gone](#slow-stuck-or-lost). Groups that are silent in three zones still move after about 4 s, but not from a worker that was last heard loading. And a worker that loads for longer than 60 s keeps its groups.
[A review](tests/review-of-changed-promises-for-scale.md) then narrowed the first: up to 200,000 services, it holds only while another worker of that machine is heard.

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

## Slow, stuck or lost

The rules above took a worker's word that it was loading. So a dead one kept its groups for 20 s in a fleet of over 200,000 services (bug 3701), and a stuck one for eleven minutes (bug 3702). The roster now goes by four facts, and no longer knows the fleet's size.

| fact | who states it | what follows |
|---|---|---|
| A starting worker's process is at work | Its supervisor, twice a second, as a report with no session. It already asks the kernel that, to find hangs | The worker is not silent, though its loading thread holds the interpreter. A dead, stopped or crash-looping one gets no voucher |
| Loading has got further | The worker counts steps: each bundle fetched, each shard's evidence restored, each turn in a feeder's queue | Each step starts its 60 s afresh, in its first three sessions |
| The last gate that it tried did not answer | The worker | It counts as silent, as it was in 0.9.0 |
| Some worker of the zone has a fresh prefix, even an idle one | The roster sees it | Without that, nobody is blamed: the 60 s stand still, and a worker with no gate is still heard |

The last came from asking what each of the others would do if all five gates stalled for a minute. Every worker would stand still, the idle members would look sound, and they would get the whole fleet, with a ban of ten minutes on everybody else.

With no exception for large fleets, machines that return from an outage over 4 s late lose their groups, as promised. They used to wait until the member had loaded all of those, which it may be unable to. Now a machine that returns takes its share at once, if nobody in its zone has finished loading.

| option | why not |
|---|---|
| A worker announces how long it will be silent | One that then dies keeps its groups for that long |
| The supervisor vouches only after missed beats | A loop that turns once a second beats, and still gets no report out |
| A voucher counts as being heard | Each machine that boots while the gates are down would be its zone's only live one, and get all groups |
| Progress counts only beyond the furthest step so far | A worker whose feeder restarts late in a long load would be stuck before it got there again |
| A gate's answer that it is behind counts as a step | It does nothing for workers that have loaded, and those that resume first would take the others' groups |
| No exception for half of a zone | In an overload of the workers, the other half or the member would get twice their load or more. It now holds only for workers that advance, and is bug 3820 |

**Measured.** Ten machines with two workers and two shards a zone ran 52,000 services on real processes, at a load average of 160 to 180, with no events. It is one run.
The first start took 34 s and a restart of all 29 s, in which each worker joined once. Three zones' machines were then killed while they loaded, and their members had the groups 5.0 s later.
Nothing above 200,000 services was run on real processes. A stopped worker is vouched for until its supervisor has looked twice, so by reading it takes about a second longer than a dead one.

**One test changed.** A zone whose feeder keeps failing still keeps its groups, but that test's workers now keep their count of steps when they start over, as a real process does. Workers that get no further lose their groups, which is what bug 3702 asked for.
