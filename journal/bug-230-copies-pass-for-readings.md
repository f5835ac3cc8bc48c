# 230. One or two readings can pass for three

The manual admitted it. **Open.** Evenly spaced copies of a reading, from an HA pair with no replica label or from a recording rule, look exactly like a faster scrape unless the policy
sets `scrape_interval_s`. No default has been found that tells them apart.

**Test.** `tests/known_bugs/test_evidence.py`, expected to fail.

## Why no fix exists

Both of these send `0 0 0 0 50 50 50 50`, 15 s apart, under the same labels and the same policy.

| History | Bad readings | Promised |
|---|---|---|
| One server scrapes every 15 s | Four | The condition fires |
| Two servers with no replica label scrape every 30 s, half an interval apart | Two | It does not |

The logs are the same, so any rule is wrong for one. Waiting for more samples only moves the pair: `k` servers repeat two readings `2k` times, and a steady fault would never fire.
`scrape_interval_s` or a replica label supplies what the log lacks.
