# 230. One or two readings can pass for three

The manual admitted it. **Open.** Evenly spaced copies of a reading, from an HA pair with no replica label or from a recording rule, look exactly like a faster scrape unless the policy
sets `scrape_interval_s`. No default has been found that tells them apart.

**Test.** `tests/known_bugs/test_evidence.py`, expected to fail.
