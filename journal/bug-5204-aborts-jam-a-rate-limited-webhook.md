# Bug 5204: aborts jam a rate-limited webhook

**Found by** a model-run tester, on real processes.

**How it showed.** Twelve drains ran at a webhook that takes two calls a second, answers 429 with `Retry-After` to more, and refuses the field `abort`. After a stop and a resume, the machines sent it 30 calls a second for the whole minute that was watched.
The drains had ended there, but stayed `claimed`, and no new action reached that webhook. A webhook with no `settle` fared the same, for 150 s in a recorded run. 0.10.0 fails too. One that ignores the field had its next action within 10 s.

**Cause.** `Webhook.abort` answers a 400 or 404 by asking again at once without `abort`. The first call has just taken the only place, so the second gets 429, and the abort counts as unanswered.
An unanswered abort waits in no queue. So every executor repeats each one, their first calls take every place, and their 429s keep the queue paused.

**Status.** Open. Its test in `tests/known_bugs/test_core_of_0_11.py` is expected to fail.
