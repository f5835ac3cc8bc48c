# Bug 5604: a rolling upgrade forgets a running `Retry-After`

**Found by** a model-run tester, on real processes. **It is open.**

**How it showed.** A webhook with a rate of 5 answered `Retry-After: 60` just before the third member was upgraded from 0.10.0. In both runs it got one call 6 or 7 s later. That call's 429 was then obeyed. The same restarts within one release made no call.

**Cause.** This is from reading. A pause is kept only in executors' memory, and those of two releases refuse each other's connections. So the release that takes over starts with none.

**Test.** `test_5604_*` in `tests/known_bugs/test_actuators_blind_spots.py` is expected to fail. An unreachable keeper stands in for the old release.
