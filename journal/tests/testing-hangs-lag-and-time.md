# Testing the watch on hangs, refusals by lag, and the log's time

A model-run tester read these fixes and ran them on real processes, at load averages of 20 to 110. It found [bugs 2495 and 2496](../bug-2495-a-passing-lag-refuses-ordinary-load.md) and [2497](../bug-2497-a-slow-load-looks-like-a-hang.md).

**What held,** once each, at 60,000 samples a second. Nothing was refused as an overload, or wrongly taken for a hang, when:

- three gates, workers or machines' shards were paused for 10 to 30 s, or all gates or workers were killed;
- two machines hung, and a gate or worker of another was paused or killed;
- there was no quorum for 95 s, or two supervisors were paused for 80 s.

An upgrade from 0.8.0 under load had pauses of 12 s, of all machines or of the leader, with one, two and four members upgraded. Each of five drains came once, within a second.

**The floods.** Seconds for the slowest drain, before and after the refusals by lag:

| run | facts | deploy notices |
|---|---|---|
| Side by side on four cores | 20.2, 19.5 | 13.0, 15.9 |
| In turn on three, with the fix of 2495 | 9.3, 9.6 | 12.2, 13.6 |

So the old code is late too when it is starved (bug 188). Notices may be a little slower now: gates spent 9.2 s of CPU time, against 8.4 and 9.0 s.

**Changed checks.**

| check | verdict |
|---|---|
| `paused()` beats for its process; the planted limits and the shard's failure; the stubs | As strict |
| The paused shard, and the tests of 2404, 472, 477, 2204, 2375 and 2376 | As strict, or more |
| Those of the deleted watchers, and of 2083 | As strict, in `tests/watchdog/`, `test_hangs.py` and `test_health.py` |
| 452 asks for a closed connection, and not a refusal | It fits the fix. Nothing shows that a sender then reaches another machine |
| 188's small requests | It checked a mechanism. The tests of `burn_in` check the outcome |

**Not tried.** Slow FUSE disks, cgroup throttling, narrow links, a hung discovery, ten times the fleet, wrong clocks on real processes, and real runs of 472, 477, 190, 462, 2204, 2404 and 452.
