# What a request costs

At the top rate an event costs 2.9 µs over all 25 processes. At 60,000 events/s, in 200 requests a second, it cost
57 µs at `baseline`. That second figure is the one that a user pays every day.

## Finding it

A sampling profile put 48% of a log process, 35% of a gate and 25% of a gateway in the line that writes to a socket.
The host was oversubscribed, so much of that was probably being preempted by the process just woken. Counting
messages was more useful: about 4,900 a second, for 290 entries.

| a second, five machines | |
|---|---|
| Pulses that only say that a connection is alive | 1,150 |
| Appends and their answers | 1,020 |
| Heartbeats and their answers | 700 |
| Calls and their answers | the rest |

Parsing and packing a 300-event request takes 0.2 ms in a loop. In the cluster a gateway spends 2.3 ms for each,
HTTP and the benchmark's reads included. So the cost follows wake-ups, and faster parsing would not show.

## Options

Three runs each of `galewatch bench`, 15 or 20 s long, on 16 quiet cores.

| | events a CPU-second | ack p50 / p99, ms |
|---|---|---|
| `baseline` | 15,500–18,600 | – / 13–40 |
| With the cuckoo table, and the gate and log as they had become by then | 22,900–24,500 | – / 14–16 |
| And pulses only when an answer is owed, and polls that force no round of the gate (**chosen**) | 25,600–26,600 | 8 / 14 |
| Chosen, with the leader's rounds 1 ms apart, not 4 | 24,300–24,700 | 6.5 / 12 |
| Chosen, with the gate reading every 50 ms, not 25 | 27,300–28,800 | 8 / 14 |
| That, with rounds 8 ms apart, and workers' reports 0.2 s apart, not 0.1 | 30,600–33,900 | 12 / 19 |

The first three rows are different commits, which also differ in other ways. The last four are one commit.

What is left to gain is paid for in time. Reading every 50 ms saves 8%, and raises the median age of a decision's
prefix from 27 to 44 ms. Time to decision comes first, so the gate stays at 25 ms. The leader's pacing looked like
the reason for missing a 10 ms acknowledgement, but all but removing it gives only 2 ms back. Where the other 6 ms
of the median go was not found.

## Many small requests

A gateway kept three frames in flight, however little they held, and every member and gate paid for each. Small
frames now leave 4 ms apart. Followers of decisions each made their own call to the gate, and now share one. Each
still takes its own barrier, since a shared answer could otherwise be older than one that another client had seen.

| medians of three | `baseline` | after |
|---|---|---|
| One event a request, CPU-seconds a million | 691 | 540 |
| 5,000 producers, CPU-seconds a million | 111 | 79 |
| 200 followers, cores | 2.9 | 2.5 |
| 200 followers, p99 | 32 ms | 39 ms |
| 100,000 old log entries, rendered by the column | 279 ms | 216 ms, with ranges that overlap |
| `galewatch --help`, importing only the command that runs | 0.98 s | 0.23 s |

These include the other changes since `baseline`. Sharing polls gained less than expected, and its p99 is worse.
Followers first seemed to wait 470 ms, but that was on a busy host, with all 200 in the benchmark's one process.

## Columns

Columns cut a gateway from 1.3 to 0.3 CPU-seconds a million, yet the total only from 2.9 to 2.1. All five gates
still fold every event, which is 1.05. At 3.2 million events/s, in one 2 s run on another host, the total was 1.55.
The gates may do extra work when they are behind, since they then sift on other threads. That was not tested.
