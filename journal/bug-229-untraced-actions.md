# 229. Actions against the fleet's script, and missed rollbacks, were never traced

The journal admitted them. **Open.** Those with a hosts-only inventory were reproduced: a gradual rollout can get a good hotfix rolled back, or go back to a version that never served.
The action at twice the fleet and the eight missed rollbacks were not looked for.

**Why the log cannot tell.** An entry of `hosts` has no version, and an in-place deploy changes nothing in the inventory. So each of the two
stories that go wrong gives the very same log as one in which the present action is required.

| the log | the script's story | another story |
|---|---|---|
| A notice of v3. One host is replaced by a healthy one. The others send errors from then on | v2 has just begun to fail, and the good v3 has reached one host | v3 is everywhere, and is bad |
| A notice of v2. Two hosts join and never report. The others stay healthy. v3 fails | v2 never started, and the others still ran v1 | v2 went to the others in place, and two new hosts are broken |

Waiting does not part them, since a rollout may pause for any time. To page whenever both fit is to give up every rollback of a service that
lists only hosts, which the brief requires. The remedy is more evidence: list the instances, or name pods in the telemetry.

An independent review did not accept this as a proof. In both stories the service's hosts change after the notice, so paging only then would keep its other rollbacks. That has not been tried.

**Test.** `tests/known_bugs/test_checks.py`, expected to fail.
