# Bug 5602: the look for stranded pods ignores `Retry-After`

**Found by** a model-run tester, on real processes. The fix of [5083](bug-5083-rates-and-retry-after.md) meant to cover it. **It is open.**

**How it showed.** An API server answered every request with 429 and `Retry-After: 60`. The five members sent it 15 lists of nodes within 40 s, each on its usual beat of 15 s.

**Cause.** The pause belongs to one `Kubernetes` object, and `Stranded._look` opens a new one for each look. The test of 5083 calls `stranded_pods` on the object that got the 429, which no executor does.
The look also knows nothing of a pause that the actuator's own calls were given.

**Test.** `test_5602_*` in `tests/known_bugs/test_actuators_blind_spots.py` is expected to fail.
