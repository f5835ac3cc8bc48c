# Where the time goes, with deciders

## The questions for separate machines

[Before the redesign](where-the-time-goes.md), a hard storm at ten times took 16 s at p99, because one thread decided and the members' cores were full. One host of 32 cores cannot carry that storm.

1. With deciders, shards on the zone's other machines and joined entries, does it hold on fifteen machines of 8 cores, and what gives out next?
2. What does it cost when the leader dies at the storm's peak?

## The first two runs

Both are `hard-storm --scale 10 --duration 45`, with TLS, on virtual machines of 8 cores whose traffic passes through tunnels. Their gauges were 50 to 134 ms, and the hypervisor took a sixth of their time on average, and almost half of one member's. Each is one run.
The limit of p99 is now 1.9 s, since [a second group](a-second-group-for-rollbacks.md) has lowered the reasoner's own. A phase's cell gives its median, its 90th percentile, and its mean among the slowest 1%, in seconds. Threads and cores are means over the burst's ten seconds.

| | before, 15 machines | 15 machines, `0f7ec7dc` | 25 machines, `54c9d5ed` |
|---|---|---|---|
| Required actions; missed; later than 15 s | 20,209; 4; 2.2% | 15,730; 5; 8.1% | 19,581; 5; 5.3% |
| **Time to decision: p50; p99** | 9.7; **16.2** | 5.4; **18.2** | 8.4; **16.9** |
| 1. The last sample, into the log | 1.70; 7.45; 13.8 | **3.12; 12.3; 17.1** | **2.61; 11.5; 14.4** |
| 2. Until the deciding call's prefix | 0; 0.10; 0.21 | 0; 0.20; 0.28 | 0; 0.18; 0.47 |
| 3. What is left of that call | 1.01; 2.18; 2.03 | 1.02; 2.06; 1.61 | 0.81; 1.92; 1.61 |
| 4. Its worker's lag, and its vote's way | 0.77; 1.44; 0.67 | 0.69; 1.44; 1.11 | 0.73; 1.49; 1.07 |
| 5. From that vote to the decision | 0; 0.40; 0.05 | 0; 0.45; 0.03 | 0; 0.79; 0.01 |
| 6. Gates, marks, and the way to a client | **3.39; 7.01**; 0.30 | 0.54; 1.15; 0.40 | 1.93; 4.04; 0.60 |
| Workers have reported: half; 90%; the last | 1.3; 40; 40 | 1.3; 52; 53 | 1.3; 1.9; 16 |
| Members' cores: computing; kernel and sending; on disk; hypervisor; idle, % | 57; 11; 1; 16; 16 | 31; 20; 1; 17; 30 | 32; 21; 1; 16; 30 |
| Other machines' cores, likewise | 36; 10; 0; 14; 40 | 44; 10; 0; 18; 27 | 26; 9; 0; 16; 50 |
| The thread that decides, after the burst | Arbiter, 0.84 | A decider, 0.38; the commons, 0.18 | 0.39; 0.17 |
| The dealer's thread; the feeder's | | 0.60; 0.53 | 0.62; 0.64, and at most 0.76 |
| The most that a member sent, MB/s | 486 | 467 | 608 |

**The deciding is no longer the limit, and the storm is no quicker.** The wait has moved from the gates to the gateways, which hold senders back while the gates and workers lag.

- On fifteen machines I took the cause for total CPU, since the machines that run shards and workers were nearly full. Ten more machines left those half idle, and changed nothing. So that guess was wrong, or at least not the whole cause.
- What did not change is the member. A thread that runs 0.62 of the time, waits 0.12 for a core and loses a sixth or more to the hypervisor is full. Its dealer and its feeder each touch every event, and send it on at three to four times its stored size. The burst's six million events a second are the Target's ordinary day, so this had to be mended in any case.
- The last workers were last because of one machine each time: the one from which the hypervisor took most.

Both runs broke a promise. The checker found 28 and 14 rollbacks that were not admissible at their prefix, and in the first run one that was not admissible at all. Those that I looked at came while senders were over 15 s behind.

## The next questions

1. Does the hard storm hold on 25 machines, now that the dealer and the feeder only route rows on their own threads?
2. On fifteen, has the redesign made the ordinary day or the plain storm worse? 0.8.0 held both.

## Five more runs

All ran `9f766dde` at ten times, on the same kind of machines, at gauges of 46 to 123 ms. Each is one run. All but the first sent only to machines that hold no log. `--burst 2` keeps the hard storm's incidents, and sends twice the events in place of ten times.
In the last run the leader's machine was frozen for good, six seconds into the burst, which is as silent as a power cut. The second was being profiled on two of its machines.

| | hard storm, 25 machines | hard storm, 15 | ordinary, 15 | `--burst 2`, 15 | the same, and the leader dies |
|---|---|---|---|---|---|
| Required; missed; later than 15 s | 17,959; 0; 11.5% | 24,141; 1; 0.9% | 4,052; 0; 0 | 20,089; 0; 0 | 18,967; 0; 0 |
| **Time to decision: p50; p99** | 5.9; **35.7** | 7.5; **14.7** | 0.91; **2.46** | 0.75; **2.83** | 1.37; **4.28** |
| p99 over the limit of 1.9 | 19 | 7.7 | 1.3 | 1.5 | 2.3 |
| Acknowledgements' p99: events; changes | 27.6; 42 | 12.0; 18.6 | 0.29; 1.4 | 0.26; 2.0 | 0.51; 5.0 |
| Cores; CPU-s a million events | 49; 30 | 51; 29 | 33; 55 | 46; 63 | 42; 57 |
| 1. The last sample, into the log | **3.19; 13.3; 34.7** | **0.70; 8.96; 13.9** | 0.10; 0.15; 0.11 | 0.07; 0.12; 0.09 | 0.08; 0.19; 0.13 |
| 2. Until the deciding call's prefix | 0; 0.23; 0.56 | 0; 1.48; 0.08 | 0; 0; 0.12 | 0; 0; 0.21 | 0; 0.01; 0.49 |
| 3. What is left of that call | 0.99; 2.26; 1.37 | 0.98; 2.30; 0.62 | 0.58; 1.35; 1.92 | 0; 1.30; 2.04 | 0.30; 1.55; 2.18 |
| 4. Its worker's lag, and its vote's way | 0.59; 1.16; 0.61 | 0.83; 1.56; 0.44 | 0.15; 0.32; 0.54 | 0.20; 0.62; 0.60 | 0.27; 0.96; 1.02 |
| 5. From that vote to the decision | 0; 0.63; 0.03 | 0; 0.37; 0.32 | 0; 0.20; 0 | 0; 0.26; 0 | 0; 0.38; 0.05 |
| 6. Gates, marks, and the way to a client | 0.64; 1.29; 0.74 | **2.72; 4.29**; 0.57 | 0.12; 0.19; 0.20 | 0.18; 0.26; 0.22 | 0.23; 0.88; 0.77 |
| Workers have reported: half; 90%; the last | 1.3; 26; 26 | 1.4; 4.4; 6.5 | 0.25; 0.45; 0.67 | 0.26; 0.53; 0.82 | 0.47; 6.9; 8.7 |
| Members' cores: computing; kernel and sending; on disk; hypervisor; idle, % | 31; 19; 1; 20; 28 | 39; 18; 1; 9; 33 | 19; 10; 1; 10; 61 | 35; 12; 2; 9; 42 | Not read |
| Other machines' cores, likewise | 23; 8; 0; 12; 58 | 53; 11; 0; 15; 23 | 22; 8; 0; 13; 57 | 51; 9; 0; 12; 28 | Not read |
| The most that a member sent, MB/s | 452 | 502 | 119 | 199 | Not read |

The last four kept every promise, and the one missed action was the reasoner's error. The first did not: the checker called two unthrottles inadmissible, and a third at its prefix. The two were traced to a flag that the checker carries from one wait for a late sender into the next, though the whole record has not been judged again without it.
The rollbacks of the first two runs had [another cause](what-a-prefix-must-include.md), and did not recur.

**The decisions of a hard storm at ten times now fit, and its events do not.** With a twofold burst, 20,000 actions are decided in 2.8 s at p99. Half of them fall in the burst's ten seconds, where the tenfold burst has five sixths, so it is the milder storm in that way too. No run of the old code used that burst.

### Which part is full

Moving the packing of rows to other threads took the dealer's main thread from 0.62 to 0.41 of a core, and the storm was no better. So I sampled each part's position once a second, and the stacks of one member's processes.

- All of a gate's parts were as far behind as its dealer, up to nine million events. The shards were only waiting for it.
- The dealer's main thread was idle in under a twentieth of the samples, though the kernel showed it running only half the time. Its seven senders were each at work in about half of the samples, and they all share one interpreter lock. A thread that waits for that lock looks asleep to the kernel, so "the busiest thread" hid the limit.
- The feeder's main thread was idle in half of the samples, and those of a shard and a worker on another machine in two thirds. The leader was not sampled.
- Over an eighth of the dealer's samples were in its resolver, which puts right the rows whose names have changed since their gateway read them. That work presumably grows with the lag.
- After the burst, the deciders fell up to two million positions further behind than the dealer, for about five seconds.

### What stands in the way

1. **One process for each zone touches every event.** More threads do not help it, and neither do more machines. It gives out at three to four million events a second on these cores, and the Target sends six million. Either gateways sort their frames by partition, so that a dealer passes pieces on unopened ([the design](parts-on-any-machine.md)), or a zone has several dealers.
2. **The ordinary day costs too much.** Ten times takes 33 of these slow cores. In proportion, a hundred times would take 330, and 25 machines have 200. Some of that is a fixed cost for each process and round, which has not been separated. Shards and workers have flat profiles, and tuning gave [3 to 7%](cheaper-shards.md), so they need columns or compiling.
3. **The leader cannot take the Target's storm.** Alone on quiet cores, with random payloads, it took the Target's ordinary load at 0.64 of its thread, with a p99 of 138 ms. Without joining it refused two thirds of that load. With the storm's reports and claims added, it refused most and lost its place, joined or not (`benchmarks/datapath/log_at_scale.py`, at `689ec3f2`, one run each).
4. **One host of 32 cores is simply full at four times.** `689ec3f2` took 10.1 s at p99, and `b6fe2ab9`, from before the redesign, 11.6 s, in one run each. At the peak the workers took 12 cores, the shards 6.4, and the deciders with the commons 3.6.
5. **Deciders stop gaining at about eight.** As real processes, 1, 4, 8 and 16 made about 2,900, 6,900, 10,400 and 11,600 decisions a second. The model that gave 23,000 for sixteen left out sockets, and had three times as large rounds.

## The brief's size

With the leader killed at the peak of a hard storm, `7568c880` took 2.6 to 2.8 s at p99 where 0.9.0 took 3.1 to 3.8, in [three alternating runs](../docs/performance.md#the-main-job). It is not cheaper: its processes took 7% more CPU, and made 27% more calls, nearly all for the second group.
The whole runs, with their load and checker, took a quarter more of the host's CPU, which was not traced. Events' acknowledgements were slower in two of the three runs.
