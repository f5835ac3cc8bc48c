# 2202. The leader's slow clock misdates every query's answer

Found by a model-run tester, on real processes.

Signals come from PromQL queries, and only the leader's clock is wrong. If it is 30 s slow, a bad v3's errors count against the good v2, so the rollback comes after 31 s and goes to v1, with no page.
If it is 200 s slow, every answer is too old to count. A faulty host is not drained, all machines are ready, and `blind` pages after two minutes.

**Cause.** `gateway/api/promql.py:77` dates answers by `time.time()`. Its docstring says that log time follows that clock, but log time follows a majority's. By reading, discovery dates deploy notices and node conditions in the same way (`discovery/follower.py:139`, `discovery/kubernetes/source.py:83`).

**Runs.** The wrong rollback came in 2 runs of 2 (one on 0.8.0), and so did the blindness. With a follower's clock slow, v3 went back to v2 in 3 s.

**Fix.** Answers, discovery's deploy notices and node conditions are dated by the time that the members agree on. [The design](agreed-time.md) has the options, limits and cost.

**Test.** `tests/gateway/test_one_wrong_clock.py`, which grew from the expected failure.
