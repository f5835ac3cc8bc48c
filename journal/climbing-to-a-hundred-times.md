# Climbing to a hundred times

## The first question

Ten times [holds ordinarily](where-the-time-goes-with-deciders.md) on 33 slow cores, and one host cannot carry thirty times beside its load while other work runs there.
What does each part cost at thirty times on the 25 machines that must carry a hundred, how much of that is fixed, and which thread fills first?

All runs here are `ordinary`, with noise, churn and TLS, on virtual machines of 8 cores and 32 GB. The load goes only to machines that hold no log. Each is one run.
The machines' gauges were 40 to 115 ms, and the hypervisor took between nothing and half of a machine's time, which changed from machine to machine and from minute to minute. A thread that runs 0.6 of the time on such a machine may be full.

## Thirty times, before this work

`f7329794` failed in two ways that no replay had shown.

- **It took eight minutes to start, with no load.** A worker that was only loading was taken for stuck, its groups went to others, and those then had to load larger slices. [The journal of that bug](slow-loading.md) has nine causes.
- **The dealers fell 15 s behind at 1.8 million events a second.** At ten times they had carried three to four million, so the limit was not in events alone. A frame that patches have overtaken must be put right by name, more patches overtake it the later it is read, and so a dealer that is late gets slower. That took 30% of its thread. Its 18 senders fought it for the interpreter's lock.

The sizing had also given each zone 28 workers and 18 shards, which ran at 0.15 of a core each, mostly on fixed costs. The run was given up before its answers were checked.

## Fifty times, with frames shared on each machine

The question was whether picking rows on each machine had freed the dealer, and what fills next. Two tries were lost first: an idle gateway was killed as hung after 75 s, by a change that was ten minutes old, and that ended every founding. No test left a cluster idle for so long.
`d7c5217e`, with that limit lifted, was ready in 166 s and took all 3 million events a second. It too was given up before its check, because two zones were far behind.

| share of a thread, as a mean over five zones | thirty times, before | fifty times |
|---|---|---|
| The leader's log; a follower's | 0.61; 0.28 | 0.49; 0.29 |
| Dealer; feeder | 0.52; 0.54 | 0.52 to 0.67; 0.44 to 0.54 |
| History; commons; a decider | 0.31; 0.17; 0.15 | 0.26; 0.17; 0.19 |
| A zone's shards together; its workers | 2.7; 3.9 | 4.0; 4.6 |
| All gateways together | 8 | 7 |
| Cores in all, with the kernel's | 73 | 86 |

The machines that hold no log were half idle. The members were the limit, and the two from which the hypervisor took a third fell up to 10 s behind. Their dealers and feeders still opened every frame, and spent a quarter of their time on overtaken rows.

## A hundred times, on 25 machines

`e71d74c4` had stopped the dealer and the feeder from opening frames. The question was whether the Target's ordinary day now fits its 25 machines. It did not, and no thread was the cause.

The cluster was ready in 368 s. It then admitted 1.6 million of the 6 million events a second, and a tenth of the patches, with a third of its cores idle. Three things did that.

- **Admission never recovered from the first seconds.** Forty million series opened their rows at once, the gates went 1.7 s late, and every gateway declared an overload. The path's delay with no queue was then longer than the lag that the controller aimed for, so its window only shrank. [Its journal](one-admission-controller.md) has the cure.
- **The dealer waited 31% of its time for surveys,** each of which drained the pipeline and awaited the slowest of 22 shards.
- **One feeder was full with no load.** Each worker that subscribed or left rebuilt a table of the whole fleet, and its starved workers kept doing both.

`bc8b42f4` then ran fifty times on the same machines. It took all events, but acknowledged them after 18 s at p99, and the checker refused the record because a series had fallen silent. Patches had waited 1.3 s each for admission. A sender awaits each patch's answer, so the senders fell 70 s behind, and events then named instances that the inventory lacked. Such events are the dearest, so holding patches back had added work.

A busy loop on six cores of these machines lost under 5% to the hypervisor on most of them, where the cluster lost 15%, and half on some. So much of that loss is the delay in waking an idle core, and it grows with the number of processes and messages.

The next question is whether a hundred times holds with those three mended, on 45 machines, where CPU is surely not the limit.
