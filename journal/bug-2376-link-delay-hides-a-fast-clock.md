# Bug 2376: a link's delay hides part of a leader's fast clock

**Found by** a model-run tester, on real processes. It needs a grossly wrong clock. It is what the fix of bug 2203 left, and no regression.

**Promise.** L11: two wrong clocks never move log time forwards, and none shortens a hold-down.

**Trigger.** The leader's clocks run five times too fast, and a round trip takes 28 ms, which docs/operations.md allows.

**Cause.** `log/raft/pace.py`, line 38: each span leaves out a round trip, and is only one second of the fast clock long, so every rate comes out too high.

**Runs.** Log time gained 3 to 5 s in 40 s, and a hold-down of 30 s took 28 s, in two runs of two. Without the delay, log time is right and it takes 31 s.

**Fix.** A rate is measured over up to 30 spans, unless the last span rules that rate out. At five times the pace over links of 30 ms, the error falls from 11% to under 1%.

**Test.** `tests/log/test_agreed_time.py`. It was not rerun on real processes, since the tester's script was not kept.

**Cost.** Thirty readings for each member.
