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
