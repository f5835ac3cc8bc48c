# 2203. One clock that runs fast moves log time, and shortens holds and hold-downs

Found by a model-run tester, on real processes.

The leader's wall and monotonic clocks run fast, as with a miscalibrated oscillator. At 1.3 times, log time was 8.7 s ahead within a minute, a hold-down of 30 s took 25.8 s, and a host under a hold of 60 s was drained after 51.5 s.
At twice the rate those were 27 s, 16.9 s and 33.9 s. Nothing pages. By reading, the error grows until the agent is blind (bug 235), and retention is hastened too.

**Cause.** `log/raft/sequencer.py:101` advances log time by at least 90% of what the leader's monotonic clock saw pass, whatever the majority says. Steady time is that clock alone.

**Runs.** It failed 2 runs of 2. With a follower's clocks at twice the rate, the figures were -0.1 s, 30.4 s and 60.3 s.

**Fix.** The leader scales its monotonic clock to the median rate of the members' clocks. [The design](agreed-time.md) has the options, limits and cost.

**Test.** `tests/log/test_agreed_time.py`, which grew from the expected failure.

**A side effect.** A case that hurries the monotonic clocks through retention's hour, bug 2004's, was not staged in three runs of three afterwards: nothing expired. The leader compared its monotonic clock with the others' wall clocks, and so slowed it tenfold. A heartbeat's reply now carries the monotonic clock, so like is compared with like, and a step of a wall clock disturbs no rate. 0.8.0 ignores the field.
