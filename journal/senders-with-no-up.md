# What only `up` can tell

Bugs [363](bug-363-another-exporter-paid.md), [359](bug-359-failed-scrape-drops-fact.md), [511](bug-511-alert-blip-ends-look-alike.md) and [2237](bug-2237-a-scrapers-host-with-no-up.md) remain for senders that leave out `up`.
Each has a twin: a history with the same samples, labels and dates, in which the action is required. No function of the log is right in both.

| bug | what is sent | the action is wrong if | it is required if |
|---|---|---|---|
| 363 | A reads bad and goes stale. B, of the same job and host, reads healthy | A is down, and B watches other hardware | The host was repaired, and A restarted as B |
| 359 | A says `burn_in` 1 and goes stale. B says 1, then 0 | A is down, and B ran its own test | A moved to B, and the test ended |
| 511 | An alert resolves, and the host's other samples go on | Its exporter is down | The test ended |
| 2237 | One target's series name three hosts | Three scrapers each added their own name | It is a central exporter |

A stale marker's timing does not help: a rebooted host's old address also fails its scrapes before discovery drops it.

**The attempt,** which [0.10.0 took in](only-up-proves-an-exporter.md), follows no move, and believes no resolved alert, of a target whose `up` was never heard. With it the expected failures of 363, 359 and 511 pass.
But on real processes, a repaired host whose exporter had moved was then never undrained, and a faulty host whose test had ended was never drained. Both paged (one run each).
By the same rule, no look-alike that is an alert with `job` and `instance` would ever end. That trades a fault that needs two coincidences for one at every repair, so it was not merged.
`follow_exporters: false` already makes that choice for moves.

`tests/known_bugs/test_senders_with_no_up.py` shows that the first two pairs leave equal evidence.
