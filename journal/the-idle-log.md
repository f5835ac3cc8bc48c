# What an idle log costs

**The problem.** With no events, five logs took 0.28 of a core when last profiled, and the goal for the whole cluster is 0.25. **That goal is not met.**

A cluster of five machines and one host took 0.41 at a load average of 39: logs 0.18, gates 0.11, workers 0.05, and the rest 0.07. Five logs with no clients at all took 0.11 to 0.13.
A wake-up costs a log process about 300 µs on this host whatever it does, so only their number matters.

| what wakes a log | times a second |
|---|---|
| Rounds, each with a sync and two readers | 12, of which 10 are started by a worker's report that says nothing new |
| Heartbeats | 20 for each follower, and all their replies for the leader |
| The leader's own timer | 50 |
| Calls for the head; for status | 16 at the leader; 4 at each member |

| change | gain, in one run each of five logs with no clients |
|---|---|
| A quiet leader sleeps until its next heartbeat or tick. Kept | The leader went from 0.042 to 0.030, and from 116 wake-ups a second to 80. Followers drifted down by a tenth in the same runs, so about 0.007 is the change's own |
| The archiver looks for a new setting every 2 s, not ten times a second. Not kept | 0.006 over five members, which is within the noise |
| Heartbeats every 100 ms. Not tried | Two lost ones would then start an election |

**What is left** is the rounds. If the five workers sent their idle reports on one beat, or let them wait for the leader's idle tick, there would be four to six rounds a second. Gates and workers would save as much as the logs.

## A second look

Five machines with one host, each pair of builds side by side for 20 s, at load averages of 65 and 75.

| | logs | gates | workers | the rest | in all |
|---|---|---|---|---|---|
| Before | 0.151, 0.139 | 0.102, 0.092 | 0.049, 0.046 | 0.067, 0.061 | 0.369, 0.337 |
| After | 0.143, 0.130 | 0.104, 0.090 | 0.051, 0.043 | 0.062, 0.054 | 0.360, 0.318 |

Three changes came together, and gained about 0.015 of a core. I had expected 0.05. **The goal of 0.25 is still not met.**

- A quiet leader still sends a heartbeat every 50 ms, so a failover is no slower. It asks for a reply to every second one, as a busy leader always has. The logs' wake-ups hardly fell, probably because reads ask for replies anyway.
- All of a process's connections beat on one timer. There had been over 1,200 timers a second.
- A supervisor compares the machines' rosters only when an answer has changed. It did so after every answer, which grows with the cube of the cluster, and took 0.05 of a core on each member of 25 machines. That gain was not measured at that size.

The profile is flat. A gate makes 2.6 passes a second, and half of its profile is those passes over nothing.

## Memory

Idle, a machine has 250 MB: the gateway 64, the gate 50, the worker and the executor 46 each, and the log and the supervisor 20 each. At the benchmark's size it had about 610, of which the gate had 233 and the worker 179.
No import is worth putting off. The largest are numpy and aiohttp, at 6 MB each, and every process that imports them uses them.

Forking from one process that has the imports, which once saved 48 MB, was not built. Each role's allocator is tuned by variables that glibc reads only when a program starts, and people and tools tell the processes apart by their command lines. It would close a quarter of the gap to 400 MB. The rest is the fleet's state.
