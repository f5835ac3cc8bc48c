# Bug 2441: an outcome overlooks a newcomer's healthy samples (open)

**Found by** the checker, on a random history with `blinks`.

**How it shows.** A host is emptied after its action. An instance joins and reads healthy a few seconds before the action is judged. The outcome is `unknown`, and should be `helped`.

**Cause.** By reading: a new series starts clear, so its samples change no state, and the gate looks for their run only every ten seconds.

**Test.** `tests/known_bugs/test_outcomes_of_newcomers.py`. It also fails without the fix of bug 2240. No fix was tried.
