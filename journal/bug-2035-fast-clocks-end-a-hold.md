# Bug 2035: clocks that step forwards end a hold

**Found by** a model-run tester, on real processes.

**How it showed.** Three clocks stepped 100 s, and a host was drained 3 s into a hold of 90 s.

**Cause.** A hold expires by log time alone. Steady time would ignore the step, but it stands still in an outage, which is promised to count.

**An attempt.** The gate summed the jumps of log time over steady time under one leader, and put each expiry off by those. That passed the test below, and was taken out again:
a pause of the whole cluster leaves the same jump in the log, and the checker could not follow the rule, since it sees neither steady time nor terms.

**Fix.** That attempt is now in force, with the same rule in the checker, since `/v1/log` shows each tick's steady time. [The design](agreed-time.md) has the options, limits and cost.

**Test.** `tests/gate/orders/test_stepped_clocks.py`, which grew from the expected failure.
