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

## A hundred times, on 45 machines

`f4d71910` was ready in 494 s, and took 1.4 million events a second. So CPU in total was not the limit, and the guess that those three causes were all of it was wrong.

- **The gateways were full in the first ten seconds,** at 0.71 of a thread each, and answers took 5 s. A sender that has had no answer for 2 s tries another gateway as well, which multiplied the connections and the bodies. Only 3.6 of the first 30 million events were stored.
- **Only two zones kept up.** In the other three, one to three of the nine machines lost from a third to a half of their time. Shards there were full at a quarter of the load, and in one zone it was the deciders' machine. Admission follows the third zone, so it held everything back. More machines made this worse, since each zone was likelier to have a slow one.
- A shard took 0.25 of a thread for 58,000 events a second, where at fifty times it had taken 0.33 for 250,000. Late samples, first samples, and what each shard does for a million hosts and 120 workers were not told apart.

## What holds

The last questions were the largest size that holds, and whether the hard storm at ten times had gained from freeing the dealer. [Scale](../docs/scale.md#larger-fleets) has every run's result. A phase's cell gives its median, its 90th percentile, and its mean among the slowest 1%, in seconds.

| | thirty times, ordinary, 25 machines | ten times, `--burst 2`, leader frozen | ten times, hard storm, 3 workers a machine | the same, 5 workers |
|---|---|---|---|---|
| **Time to decision: p50; p99** | 1.27; **3.18** | 1.21; **3.14** | 8.44; **never** | 12.1; **19.2** |
| p99 over the reasoner's limit of 1.9 | 1.7 | 1.7 | | 10 |
| 1. The last sample, into the log | 0.10; 0.17; 0.12 | 0.12; 0.23; 0.28 | 0.96; 6.03; 1.99 | 1.20; 7.58; 8.54 |
| 2. Until the deciding call's prefix | 0; 0.02; 0.28 | 0; 0; 0.24 | 0.12; 7.51; **18.0** | 0; 2.12; 1.06 |
| 3. What is left of that call | 0.79; 1.62; 2.55 | 0.37; 1.40; 2.30 | 1.47; 2.84; 2.02 | 1.16; 2.61; 1.74 |
| 4. Its worker's lag, and its vote's way | 0.22; 0.49; 0.63 | 0.20; 0.56; 0.60 | 0.87; 1.93; 0.48 | 1.11; 2.00; 1.40 |
| 5. From that vote to the decision | 0; 0.28; 0 | 0; 0.47; 0.02 | 0; 0.26; 0.14 | 0; 0.81; 0.31 |
| 6. Gates, marks, and the way to a client | 0.17; 0.24; 0.20 | 0.13; 0.27; 0.18 | 2.41; 4.58; 0.17 | **6.25; 9.17**; 6.57 |
| Workers have reported: half; 90%; the last | 0.34; 46; 61 | Not read | 2.0; 35; 36 | 1.6; 25; 27 |
| Members' cores: computing; kernel and sending; on disk; hypervisor; idle, % | 18; 11; 0; 7; 64 | Not read | 24; 14; 1; 10; 52 | 23; 13; 0; 8; 56 |
| Other machines' cores, likewise | 37; 10; 0; 11; 43 | Not read | 45; 11; 0; 18; 26 | 51; 11; 0; 19; 19 |
| Threads: dealer; feeder; a worker; a shard | 0.40; 0.29; 0.60; 0.23 | Not read | 0.27; 0.24; 0.65; 0.46 | 0.25; 0.24; 0.50; 0.46 |

The last workers were last because their whole zone was behind. At thirty times that was the zone whose deciders ran on the machine that lost half of its time.

**The dealer is no longer the limit, and the hard storm is no better.** It took 14.7 s before this work, in one run on other machines. With the new sizing's three workers a machine, each was full while two cores stood idle, votes went stale, and 1,204 needs were escalated. With five none was, so the sizing now gives five. What is left is the workers' and shards' own cost, on machines that are then full, and gates that fall 6 s behind.

The three-minute run at thirty times had five workers a machine, so it does not show whether the length, the sizing or the machines undid it. Two of its zones had their deciders on machines that lost 43% and 60% of their time, and were late throughout. That left no slack: when a third paused, and the leader then handed over, senders were held back, and a tenth of the series fell silent. Its record was not completed.

On one quiet host of 32 cores, thirty times is simply too much. The cluster took 26 cores and the load 2, with two shards and three workers a zone, whose threads ran at up to 0.79 and 0.93.

## The way on

1. **No zone should wait for its slowest machine.** Deciders and the commons need an exchange in every round, so they cannot catch up by taking larger steps, as shards can. Rounds could lengthen with the fleet, or parts could move off a machine that is slow. Neither is built.
2. **Overload must not make work.** Refused bodies are parsed, late samples take full rows, late patches make strays, and hedged requests open connections. Each makes a late cluster later. Gateways guess whether gates are busy; gates could say so.
3. **A patch's answer must take under 0.25 s,** since the benchmark's senders await each and send four a second. At thirty times they fell 13 s behind while all else held. Giving the benchmark more senders would hide that, so it was not done.
4. **Workers are 45% of the CPU,** at 30.6 of 68 cores, and their profile is still flat. [Compiling them gained nothing](a-workers-share-of-a-large-fleet.md).

## Two long runs on one host

Both ran `f7329794`, from before this work, at load averages of 30 to 200. They must be run again.

| MB, after so many minutes of the brief's load | 10 | 30 | 60 | 90 | 120 |
|---|---|---|---|---|---|
| Gate | 444 | 516 | 565 | 594 | 613 |
| Worker | 384 | 415 | 443 | 466 | 484 |
| Gateway; log; executor | 118; 114; 71 | 142; 120; 73 | 147; 125; 78 | 151; 126; 81 | 152; 125; 82 |

**Gates and workers had not levelled off** after two hours. Each still grew by 0.6 MB a minute, and that was not traced.

An hour of random faults and orders, at 0.3 of the brief's size with two shards and two deciders, stopped injecting faults after 52 minutes, because the cluster was not ready within 60 s. Restarted gates had disagreed with their peers, by [a bug that 0.9.0 also has](order-of-instances.md). The checker had no verdict after two and a half hours of CPU time, and was stopped. Six of its eight shares had ended. The one of the other two that was sampled was folding a service's history again for late samples.

## The brief's size

With the leader killed at the peak of a hard storm, `fea04758` took 2.4 to 2.5 s at p99 where 0.9.0 took 3.0 to 3.3, in [three alternating runs](../docs/performance.md#the-main-job). Its processes took the same CPU and an eighth less memory, and made 29% more calls. Events' acknowledgements were slower in two of the three runs.

## A second climb

Two of those four have been tried on one host: one decider now shares the commons' process, and gates tell gateways how busy they are. One host has neither the cores for this load nor the slow machines.
Does thirty times now hold for three minutes on 25 machines? If so, do fifty and a hundred, and what gives out first?

Each row is one `ordinary` run on 25 machines, in order. None has a verdict: they were stopped once their profiles were in. The gauges were 60 to 125 ms, and at any time three to five machines lost from a fifth to a half of their time to the hypervisor.

| fleet | commit | what happened | cause |
|---|---|---|---|
| Thirty times, 180 s | `fc72928c` | It took everything, with gates mostly 0.3 to 0.5 s late. But workers grew from 33 cores to 48 and then 70, and the one decider's thread from 0.31 to 0.78 | A service that left and returned made every worker [rebuild tables of the whole fleet](what-a-worker-can-leave-out.md). That was 46% of a worker |
| The same, after its load ended | | Gates fell minutes behind with no events at all, so the record could not be read back | Every shard named every silent host to the commons each second: 300,000 names, twelve times over |
| Fifty times | `c5c2940e` | Gateways were full for 15 s. Patches' senders ended 80 s behind, and events got 503 throughout | Late patches make events name unlisted instances, and those took 41% of the dealer |
| Fifty times, `--churn-pace 1` | `62d4b236` | Almost nothing was stored in 100 s, with six of each machine's eight cores idle | Every gateway spent 84% of its thread in TLS handshakes, for senders that had already tried elsewhere. [Pacing them](asking-the-gates-how-busy-they-are.md) cured it |
| Fifty times | `7e496b1c` | It took 2.4 of 3 million events a second. The rate swung between 0.1 and 6 million, about every 10 s | Two zones had slow machines. All gateways held back together, and then released whole backlogs together |
| Fifty times, `--churn-pace 1` | `7e496b1c` | It took everything for 40 s, and then fell into the same state | Two zones had slow machines, and a third slipped |
| A hundred times, 60 s | `6a442fc3` | It was ready in 394 s, and took 1.4 of 6 million | Not profiled. No kind of thread ran over half of the time on average, and shards took 40 cores for half of the events that had cost 23 at fifty times |

On the final code, `fc02725d`, and on slower machines, twenty times held for three minutes with every answer checked. Thirty times took all its events, but its patches fell so far behind that the checker refused the record. [Scale](../docs/scale.md#larger-fleets) has both.

### What was wrong in the first climb

- **The workers' profile was not flat.** It was flat in replays, and in runs of a minute. The rebuilding begins only when names are used again, after 30 to 60 s. Profile a large run late, and in more than one span.
- **The cold gateways were not busy with first sights of names.** It took a run with four times the senders, which turned 15 s of trouble into a total collapse, for the handshakes to stand out.
- **The record that "was not completed" at thirty times** probably met the silent hosts too. A benchmark's load simply stops, which is the blackout that no test had at size. Shards now send a bit for each host, and the commons looks only at the bits that have changed.
- **One decider in the commons' process** cured the lockstep, and was then the limit itself, at about 35 times. Three deciders that [stay awake while they are late](a-late-gate-catches-up.md) replaced it for large fleets.

`--churn-pace 1` spreads the same patches over four times the senders, so that an answer may take 1 s and not 0.25 s before the inventory falls behind the events. It was added to tell capacity from that spiral, and no published figure uses it. It showed that the spiral is not the only limit.

### What stops fifty and a hundred times

1. **Slow machines.** A zone goes at the pace of its slowest shard, and with five machines a zone, two zones nearly always had one. That leaves no zone to spare. Shards can already be moved, so the way on is to move them for being slow, by the idle time that they now report.
2. **A held-back cluster costs more than a current one.** Its patches are late, so its events are strays. Its samples are late, so they take full rows. And backlogs come in bursts. So capacity after one slip is lower than before it, and fifty times lies between the two.
3. **Single threads, at a hundred times.** Patches alone would take about 0.8 of the dealer's thread on these cores. The dealer runs 0.58 at fifty times, and the feeders up to 0.7. A hundred times needs the inventory divided among dealers, or cores twice as fast.
4. **CPU in all.** Fifty times took about 95 of the 200 cores while it held, before the kernel's share. Twice that does not fit on 25 of these machines.
