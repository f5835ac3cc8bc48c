# Bug 5603: a queue runs into a steady limit a minute after each `Retry-After`

**Found by** a model-run tester, on real processes. The fix of [5084](bug-5084-a-queue-that-starves-or-overruns.md) caused it, and names it as a cost. **It is open.**

**How it showed.** A webhook took ten calls in any second, and answered more with `Retry-After: 30`. No rate was set, and a backlog stood for 270 s. Each release ran once, on a crowded host.

| | 429s, at these seconds | Actions run |
|---|---|---|
| 0.10.0 | 11, 44 | 1,402 |
| This code | 9, 42, 133, 224 | 1,107 |

So every 91 s the actuator gets no call for 30 s, which holds up an urgent action too. Setting `calls_per_s` should avoid it.

**Cause.** A minute after the last pause, the rate grows by half each second again, however often that has just ended in a 429. Doubling that minute after each such 429 may keep both behaviours. It was not tried.

**Test.** `test_5603_*` in `tests/known_bugs/test_actuators_blind_spots.py` is expected to fail.
