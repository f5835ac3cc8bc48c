# Bug 230: one or two readings can pass for three

The manual admitted it. Evenly spaced copies of a reading, from an HA pair with no replica label or from a recording rule, look exactly like a faster scrape unless the policy
sets `scrape_interval_s`.

**Fix.** Prometheus's list of targets gives each one's interval, which discovery ignored. The follower now logs it by job, a gateway stores it with each sample, and the fold drops a sample
that would add to a run within one interval of its neighbour. With no such list and no setting, nothing can tell, and `docs/telemetry.md` says so.

| Option | Why not, or why |
|---|---|
| One default for `scrape_interval_s` | Jobs differ. The shortest leaves the others' copies, and the longest delays the rest, and OTLP too |
| An interval for each host in the inventory | A central exporter's series are about other hosts, and each moved pod would patch a host |
| An interval in each row of the fold | It changes the stored rows, for the same result |
| By job, in spare bits of each sample | **Chosen.** The fold keeps nothing, and a replay sees what the gate saw |

**Test.** `tests/ingest/test_scrape_intervals.py`, and `tests/stack/test_followed_intervals.py` with a real Prometheus.

**Cost.** After a scrape that is late by over 0.1 s and over 1% of the interval, a lone server's next is dropped, which delays that run by a scrape or two. Not measured.

## Why the samples alone cannot tell

Both of these send `0 0 0 0 50 50 50 50`, 15 s apart, under the same labels and the same policy.

| History | Bad readings | Promised |
|---|---|---|
| One server scrapes every 15 s | Four | The condition fires |
| Two servers with no replica label scrape every 30 s, half an interval apart | Two | It does not |

The logs are the same, so any rule is wrong for one. Waiting for more samples only moves the pair: `k` servers repeat two readings `2k` times, and a steady fault would never fire.
`scrape_interval_s` or a replica label supplies what the log lacks.
`tests/runbooks/test_unlabelled_scrapers.py` plays both histories, and finds their logs equal byte for byte. The default fires: a lone scraper is the usual case, and two readings were truly bad in the other.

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
