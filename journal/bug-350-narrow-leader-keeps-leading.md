# Bug 350: a leader on a narrow link keeps leading if senders have few batches in flight (open)

**Found by** the model-run tester of the log. It is what the fix of bug 187 left.

**How it shows.** With twenty senders and the leader's link at 6 Mbit/s, a third of 60,000 events a second is stored, and nobody is paged.

**Cause.** A leader gives way only after 3 s of commits that are over 1 s late. Senders that wait for their answers keep the
delay under that: on the test stage, twelve batches of 15 kB in flight give 0.85 s at 6 Mbit/s and 0.5 s at 10.

**Why it is open.** No fix was tried. A lower threshold alone could also move leaders on busy hosts and distant links, and
each move fails the writes in flight. `test_350` in `tests/known_bugs/test_log.py` shows it.
