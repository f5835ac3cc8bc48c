# 235. Three fast clocks blind the agent, a stop can wait for room, and with the gates down a patch stops evidence

The manual admitted them. **Open.** All three were reproduced, and no fix was landed.

**Tests.** `tests/known_bugs/test_log.py` and `tests/known_bugs/test_leftovers.py`, expected to fail.
