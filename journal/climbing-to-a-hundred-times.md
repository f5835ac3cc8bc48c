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
