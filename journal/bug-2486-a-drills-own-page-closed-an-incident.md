# Bug 2486: a drill's own page closed its original's incident

0.10.0 fixed this by [another rule](drills-and-incidents.md). What follows is the state in 0.9.0.

**Found by** a model-run tester of [bug 2096's fix](bug-2445-a-drill-stopped-its-original.md). A drill was given another actuator, resumed, and sent a trial fault. When that cleared, it resolved `protected drain_host` at PagerDuty, where the original had that incident open for a host that was still faulty. PagerDuty is not sent a page again.

**Cause.** A drill spared only the pages that it inherited. An incident goes by the page's key alone, and both clusters make the same keys.

**Fix.** While it has an original, a drill holds back every resolve to an inherited PagerDuty receiver, except for keys with its own generation. The check is in `Channel._send`, so it covers troubles and corrections too. A generation in the `dedup_key` was not tried: it would change the documented message, and strand incidents across a real recovery.

**Test.** `tests/executor/test_what_receivers_have.py`, `test_a_drills_own_pages_close_no_incident_...`.

**Cost.** A person must close a drill's own incidents at an inherited receiver. One more comparison for each resolve, which was not timed.

**What is left.** A receiver that is edited in the drill counts as the drill's own, even with the same routing key. The check does not cover an Alertmanager, to which the original repeats its alerts every minute.
