# Bug 365: servers with no replica label fired on one or two scrapes, if their values differed

**Found by** a model-run tester of runs and recoveries. One bad scrape by three servers drained a host. The fix of bug 170 caused it.

**Cause.** A run whose every value differs from the last was exempt from the longest gap. But a rate or a moving gauge differs between servers.

**Fix.** It is exempt only if no sample is within 0.1 s of a whole number of seconds after the second or third before it, as a server's own samples are.
A first attempt also refused the exemption to every series with a label such as `instance`, which brought bug 170 back for those.

**Test.** `test_servers_whose_values_differ_make_no_run_of_two_scrapes`, on 40 seeded streams. The tester's script and `uneven_gaps_hide_a_fault` pass.

**Cost.** A lone sender whose very uneven gaps happen to add up to whole seconds waits for a further sample, as in 0.6.0. Not timed.

**Off the whole second.** Servers whose timestamps stray, or whose interval is no whole number of seconds, are now known by their turns: the span over two or three samples recurs to within 5%
(`test_servers_off_the_whole_second_make_no_run_of_two_scrapes`). A lone sender that happens to look so waits for further samples, which is the safe side.

## The rest needs the interval

A cluster that follows Prometheus's targets now has it ([230](bug-230-copies-pass-for-readings.md)). Without it, no fix exists.

Knowing the turns takes an earlier one, and a steady interval. In a new series, both of these send `50.1 50.7 50.3 50.9`, at 0, 0.4, 6.3 and 6.7 s, under the same labels.

| History | Bad readings | Promised |
|---|---|---|
| One sender reads a moving gauge in bursts (bug 170) | Four | The condition fires |
| Two servers with no replica label scrape every 6.3 s | Two | It does not |

The logs are the same. To wait here too would bring bug 170 back: a sender that reports on change may send nothing more.

To tell the servers by their addresses was tried, and brings other wrong drains ([230](bug-230-copies-pass-for-readings.md#the-senders-address-does-not-settle-it)).
