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
