# Bug 2283: a new runner whose clock is ahead runs nothing

**Found by** a model-run tester. It is a regression, from [bug 2012's fix](bug-2012-a-runner-with-an-empty-folder.md).
With its clock five minutes ahead, a new runner refused every attempt for the 30 s that were watched, with no page. 0.8.0 runs the command.
By reading, this lasts until the record is as old as the clock's error, and also follows a runner's upgrade.

**Cause.** `_execute` in `runner/server.py` takes the caller's `Galewatch-Expires` from its own wall clock, and compares that with the record's age.

**Fix.** An attempt is taken whatever its date, if the one before it is on this record. It can only have been sent since.

**Test.** `tests/runner/test_lost_record.py`. The tester's own test wanted the first attempt to run, but no runner can tell that one from a late call.

**Cost.** While the record is younger than the clock's error, each action needs a second attempt.
