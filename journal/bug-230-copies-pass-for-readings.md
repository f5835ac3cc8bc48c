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

## The sender's address does not settle it

It was tried on the fold, in one process: a series with no replica label took its sender's address for one.

| History, with a sample every 15 s unless it says otherwise | Should fire | Fires now | Fires by address |
|---|---|---|---|
| Two servers at two addresses, two bad readings | No | Yes | No |
| The same with a new series, as in [365](bug-365-servers-whose-values-differ.md) | No | Yes | No |
| One sender through two forwarders in turn, four bad readings | Yes | Yes | No |
| The same, reading `50 0 50 0 50` | No | No | Yes |
| Two servers 0.4 s apart behind one proxy, two bad readings | No | No | Yes |

It ends two wrong drains and brings two, so it was not kept. The first and third rows have the same log even with addresses, so no other use of them is right for both.
Nor can it page in place of acting: that log is also every steady fault behind a pool of collectors. A recording rule has one address.
