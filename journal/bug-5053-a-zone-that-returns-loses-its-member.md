# Bug 5053: a zone that came back from an outage lost its sound member

**Found by** a model-run tester of the log, in 5 of 14 losses of power. The zone's worker answered first, and healing replaced the member while it booted.

**Cause.** The member's delay had run out during the outage, when its silence said nothing about the member itself.

**Fix.** A member is replaced only once its zone's workers have answered for the whole delay without it. Every member's gateway keeps that count while it misses a peer, so a new leader need not start again. One look without an answer does not restart it, since a worker may be busy.

| Option | Why not |
|---|---|
| A fixed grace, such as 30 s | A member may check its disk for longer, and the operator has already said how long to wait |
| Go by the worker's uptime | A cut that heals restarts nothing |
| Note only when a zone was seen to be away | A gateway that has just restarted would have seen nothing, and would replace at once |

**Test.** `test_a_member_has_the_whole_delay_from_when_its_zone_answers`.

**Cost.** A healing begins up to 4 s later. If the zone had no worker until you added one, it begins one delay after that worker first answers.
