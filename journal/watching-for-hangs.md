# One watch for every process

**Problem.** Four watchers covered some processes against some hangs: the supervisor's on the first gateway, the first gateway's on the others, a CPU timer in gates, and a beating thread in a gate's parts.
Nothing covered the log, workers, feeders, executors or discovery ([bug 2083](bug-2083-processes-that-hang.md)).

**Design.** Each event loop raises a number in memory that its parent shares (`watchdog/pulse.py`). When that stands still, the parent asks the kernel what the child is doing (`watchdog/watch.py`).
Time blocked or stopped has one limit, and CPU time another. Waiting for a core, or for a disk that answers, is free. The loop also checks that its main tasks wake.
The parent is the supervisor, or for a gate's parts the gate. The parent counts its looks and reads no clock, so a paused machine loses nothing.

| option | verdict |
|---|---|
| A call to the supervisor, with a deadline | It was there for the first gateway. It cannot tell starved from hung. |
| A thread that beats | It was there for parts. It goes on beating beside a blocked loop. |
| Require that the position advances | Not built. Nothing advances without a quorum, so every process would be killed in an outage. |
| 15 s for every process | Not built. Other zones decide meanwhile, so haste gains little, and a restart costs a worker its beliefs. Parts and later gateways keep their 15 s. |

**Wrong guesses.**

- A start that is killed gets twice as long next time. But a gate can reach a deadly entry before its first beat, and each spin then took longer. The test of a spinning gate found it. A gate now beats before it folds.
- A paused part was thought to be ended by its watcher. In its test it never was: see [bug 2405](bug-2405-a-paused-shards-metric.md).

**Runs,** one each, at loads of 20 to 100. Nothing was taken for a hang when three of five machines were stopped for 100 s, or when five machines with 50,000 hosts started twice on one core.

**Cost.** Two wake-ups a second in each process, and two in its parent. It was not timed. A first gateway that spins now gets 60 s of CPU time, which on a busy host is more than the former 60 s.

**Not covered.** A supervisor that hangs is paged for, but only its service manager can replace it. Tasks that may rightly wait for ever, such as a server's listener, are not watched.
A part that spins on one gate alone is mostly replaced by a skip to the next seal, with no page.

## The limits

The manual leaves these details out. They describe 0.10.0.

| Process | May be stopped or blocked for | May compute one step for |
|---|---|---|
| Log, executor, cache, first gateway | 45 s | 60 s of CPU time |
| Any other gateway | 15 s | 15 s |
| Gate, worker, feeder, discovery | 45 s | 120 s |
| A gate's dealer, shard, decider or commons | 15 s | 120 s |

A process is also replaced if one of its main tasks has not woken for 75 s. One that is killed before its loop has first turned gets twice as long for its next start.
