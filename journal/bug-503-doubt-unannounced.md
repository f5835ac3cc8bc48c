# Bug 503: a change in an alert's doubt was not always announced

**Found by** `test_every_change_of_a_reading_is_announced`, whose seed 2 began to fail. It was not shown on real processes.

**How it showed.** A reading stayed unknown, and its `may_resume` changed with no word to those who keep it.

**Cause.** `may_resume` counts the rows that are `DOUBTED`. `take_into` reported a change of that flag only if the row's state changed with it.

**Fix.** It reports every change of the flag. The same test shows it. No cost in formats. Not timed.
