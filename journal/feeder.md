# The feeder

## The problem

At ten times Northgale, p99 time to decision in a storm was [3.4 to 4.9 s](ceiling.md#before-the-feeder) against a goal of 4, and
5.3 to 8.3 s against 5 when the leader lost power. Acknowledgements waited for seconds, so the gate was holding evidence
back. Earlier work had concluded that deciding was the limit, and that only sharding the gate was left.

`benchmarks/scale/one_host.py` reproduced it on one host with 15 machines over TLS: p99 3.30 s, and the gate's main thread at
0.86 of a core. `replay_storm.py` then applied that run's log alone, in 0.42 to 0.45 of a core. So deciding was only part of
it. In a profile, applying entries had 58% of the main thread's samples. The rest was reading the log, and encoding and
encrypting the workers' feeds. Beside it, threads that dealt and compressed those feeds took turns at the interpreter.

Meanwhile a log member whose zone has other machines had an idle replicas process, with the inventory already loaded.

## Options

| option | result |
|---|---|
| Deal the workers' events in that idle process, which reads the log by itself | **Kept.** On one host, p99 from 3.30 s to 2.65, and acknowledgement p99 from 1,373 ms to 452. |
| A sixth process for it | Not built. It would cost every member about 40 MB, and load the inventory again. |
| Use the feeder on five machines too, for one path | Not built. There each worker reads everything, so the gate has nothing to deal. A second reader of the log would only add wake-ups, which are that size's whole cost. |
| Let workers run ahead of the gate | Not built. It saves one gate lag, which is small once the gate keeps up. And a worker could then reason past a retraction or an outcome that it had not heard of. |
| Thin the log before the gate sees it | Tried as a bound: with 90% of the events removed beforehand, applying took 3.0 s against 3.8. Not worth making "unknown" depend on a second process. |
| Compile the gate with Cython | 3.40 to 3.52 s against 3.71 to 3.91. Not worth needing Python's headers. |
| Shard the gate by target | Not built, and no longer needed for the goal. It remains the way to a larger storm. |

[`experiments/gate-headroom`](../experiments/gate-headroom/README.md) runs the rivals.

A worker takes events only as far as the gate's last update. So sessions, retractions and new policies work exactly as they
did, and the feeder need not know of them. The price is that each member decodes the log twice, and serves it to one more
reader. Its gate and feeder together used 1.6 cores where the gate alone had used 1.3. With text, the leader's log process
sends six copies in place of five.

## Cheaper deciding

The profile of deciding is flat, as [before](cost-of-deciding.md). These changes give the same digest of decisions.

| change | result |
|---|---|
| Keep each service's count of free hosts, in place of walking its hosts for each drain. Ask the roster about each worker once a record. | Together, 3.95 to 4.25 s became 3.71 to 3.91. |
| Python's own allocator, in place of glibc's on huge pages | 6 and 9% less, and up to 150 MB smaller. |

For the allocators, each of one cluster's five gates had its own, so all did the same work at the same time. These are
seconds of the main thread over a storm, in two runs with the gates rotated.

| allocator | first run | second run |
|---|---|---|
| glibc on huge pages | 7.66 | 7.97 |
| The same, with a larger thread cache | 7.45 | 7.64 |
| mimalloc | 7.78 | 8.17 |
| **Python's** | 7.19 | 7.24 |
| Python's, with its arenas on huge pages | 6.91 | 7.17 |

The last needs a preloaded library, for 1 to 4%.

## The result

On 25 separate machines, p99 was 2.3 to 2.6 s, and 2.8 to 3.0 s with the leader losing power. Acknowledgement p99 in a
storm fell from seconds to under 0.1 s. `git show 8f0fb9d:docs/scale.md` has every run. Those machines were a little faster than
the earlier fast set (a gauge of 21 to 27 ms against 25 to 27), so some of that gain may be theirs.

The two commits then ran alternately on one 32-core host, with 15 machines, the load and the leader killed in the storm.
Each run there took about 180 s, against 130 on the host above, and both commits were overloaded.

| seed | `5113aea`: p99 | events/s taken | with the feeder: p99 | events/s taken |
|---|---|---|---|---|
| 9601 | 16.8 s | 1,810,000 | 11.3 s | 2,350,000 |
| 9602 | Stopped at 200 s | | Stopped at 200 s | |
| 9603 | 12.6 s | 2,150,000 | 10.4 s | 2,400,000 |

The first run's cores waited 50 s for their host, against 5 to 7 s in the other three, so the third pair is the fair one: 17%.

A second comparison, against `1a46ef1`, had no fault and `--duration 16`. Its cores were half as fast as set A's, by a gauge of 54 to 64 ms.

| seed | `5113aea`: p99 | with the feeder: p99 |
|---|---|---|
| 9611 | 13.4 s | 10.6 s |
| 9612 | 10.0 s | 8.0 s |
| 9613 | 11.0 s | 9.8 s |

The feeder won each pair, by 11 to 21%. But the ranges overlap, and the gauge favoured it by 3 to 15% each time, so on slow cores the gain is
small and not firmly shown.
The feeder moves the cliff and does not remove it. Once deciding alone fills the gate's core, only a faster core or a sharded gate helps.

## What I got wrong

- **I expected the gate's main thread to halve.** It went from 0.86 to 0.77. A gate that had been saturated now had time for
  smaller passes and more requests. What fell was the queue.
- **I tied a worker to the feeder beside its gate.** I had reasoned that a paused replicas process already cost a zone its
  votes on five machines. An existing fault test pauses three of them and expects a sixth machine to vote, and it failed. A
  worker now borrows any feeder, and goes home without a break.
- **Going home made a second subscription possible in one session.** An audit found that a late one replaced a live share,
  dropped its queue, and left a gap that nothing noticed. 150 simulated seeds and four recorded runs had passed. A share now
  knows where it starts, and refuses a pull from before that. I had written that invariant down and not checked it.
- **Huge pages had been credited with a gain that glibc's allocator then spent.** The earlier trial switched both at once.
- **Two text runs failed P4, which looked like a bug.** The gaps were a few dozen positions, and began when the flood ended
  and answers became quick. Two load machines' clocks had drifted 67 ms apart in 25 minutes.
