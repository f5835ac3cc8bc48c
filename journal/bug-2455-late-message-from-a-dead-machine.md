# Bug 2455: a late message from a machine that then dies is not put right

0.10.0 fixed this by [another rule](drills-and-incidents.md). What follows is the state in 0.9.0.

**Found by** a model reading the fix of [2091](bug-2091-late-event.md). On five real machines, a mock of PagerDuty held one message for 35 s, and its sender was killed. A late trigger left an incident open for a healthy host, and a late resolve closed that of a faulty one. **Fixed for a sender that dies, and open for a message that takes over 45 s.**

**Cause.** Only its sender knew that a message was on its way.

**Fix.** A dead sender never logs its delivery, so another machine takes its turn. That machine now answers for the copy too: it keeps its trace for 45 s, and sends the opposite if the page has changed by then. On the real machines, the wrong state lasted 12 and 13 s.

**Failed attempt.** Doing so for every resolve that was taken over sent a spare trigger after a mere 429, which could reopen an incident that a person has resolved. So a resolve's copy counts only once a zone has fallen silent. A spare resolve does no harm.

**Test.** `tests/executor/test_senders_that_die.py`.

**Cost.** Nothing for a message that is sent in the first turn. After a later turn, that machine lists the pages every second for 45 s, and may send one more message.

**What is left.** `tests/known_bugs/test_late_pages.py` is expected to fail: a message that takes over 45 s. No wait is long enough for every delay, and [repeating triggers reopens incidents](what-receivers-have.md#messages-that-arrive-late). By reading, a late resolve also stands if the page comes back before anyone takes the turn, or if another machine keeps its dead sender's zone heard.
