# Bug 2455: a late message from a machine that then dies is not put right

**Found by** reading the fix of [2091](bug-2091-late-event.md), and shown only in simulation. **Open.**

**Cause.** Only its sender knows that a message is on its way. If the network holds it until another machine has sent the opposite, and the sender never returns, PagerDuty keeps the wrong state. So it does if the message takes over 45 s.

**Not tried.** The gate could have each change sent again 45 s later. [That would reopen incidents that a person has resolved](what-receivers-have.md#messages-that-arrive-late), unless only resolves were repeated.

**Test.** `tests/known_bugs/test_late_pages.py`, which is expected to fail.
