# Bug 965: workers with slices vote for another version than the gate's, and the rollback is missed

Found by reading the code, in a search for signals that a whole worker could skip. It never was in a release.

**Cause.** A slice gets no samples of an instance's signal that no action rests on, such as latency. But a verdict takes any signal as proof that a version ran.
Where errors are reported only while there are some, the gate and the workers went back to different versions. No vote matched, so the slot could only escalate.

**Fix.** The question for an open slot carries the gate's plan. A slice that knows of the same deploy, and would do something else, reasons about that plan.
Sending the signal would be simpler, but costs half as many bytes again and [a fifth more memory](sliced-workers.md) in every worker.

**Test.** `test_it_backs_the_gates_rollback_when_only_an_unread_signal_shows_which_version_ran`, with the mismatch in both directions.

**Cost.** Such a rollback loses its head start, and its first calls are wasted. Each open rollback's question has a plan. Whole workers still fold every signal.
