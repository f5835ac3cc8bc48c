# Bug 365: servers with no replica label fired on one or two scrapes, if their values differed

**Found by** a model-run tester of runs and recoveries. One bad scrape by three servers drained a host. The fix of bug 170 caused it.

**Cause.** A run whose every value differs from the last was exempt from the longest gap. But a rate or a moving gauge differs between servers.

**Fix.** It is exempt only if no sample is within 0.1 s of a whole number of seconds after the second or third before it, as a server's own samples are.
A first attempt also refused the exemption to every series with a label such as `instance`, which brought bug 170 back for those.

**Test.** `test_servers_whose_values_differ_make_no_run_of_two_scrapes`, on 40 seeded streams. The tester's script and `uneven_gaps_hide_a_fault` pass.

**Cost.** A lone sender whose very uneven gaps happen to add up to whole seconds waits for a further sample, as in 0.6.0. Servers whose timestamps
stray by over 0.1 s, or whose interval is no whole number of seconds, need `scrape_interval_s`. Not timed.

## Why no fix exists for the rest

Both of these send `50.1 50.7 50.3 50.9`, at 0, 0.4, 6.3 and 6.7 s, under the same labels.

| History | Bad readings | Promised |
|---|---|---|
| One sender reads a moving gauge in bursts (bug 170) | Four | The condition fires |
| Two servers with no replica label scrape every 6.3 s | Two | It does not |

The logs are the same. The whole-second test only chooses the likelier history, and a wider one would bring bug 170 back for the senders that it takes in.
