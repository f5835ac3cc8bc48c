# Bug 5204: aborts jam a rate-limited webhook

**Found by** a model-run tester, on real processes.

**How it showed.** Twelve drains ran at a webhook that takes two calls a second, answers 429 with `Retry-After` to more, and refuses the field `abort`. After a stop and a resume, the machines sent it 30 calls a second for the whole minute that was watched.
The drains had ended there, but stayed `claimed`, and no new action reached that webhook. A webhook with no `settle` fared the same, for 150 s in a recorded run. 0.10.0 fails too. One that ignores the field had its next action within 10 s.

**Cause.** `Webhook.abort` answers a 400 or 404 by asking again at once without `abort`. The first call has just taken the only place, so the second gets 429, and the abort counts as unanswered.
An unanswered abort waits in no queue. So every executor repeats each one, their first calls take every place, and their 429s keep the queue paused.

**Fix.** The refusal counts as the abort's answer, so each repeat waits in the queue. And where the plain question got 429, the webhook's client sends only that one for the attempt for five minutes, so a repeat is one call.
Remembering for the whole webhook that it refuses the field was the other option. But one `unknown`, or a passing login page, would then have kept every later abort from it.

**Tests.** `test_5204_*` in `tests/actuators/test_busy_servers.py` and `tests/executor/test_actuator_queue.py`.

**Cost.** If the refusal was a passing fault, that machine repeats the abort up to five minutes later. It was not timed.
