# Bug 5243: healing chooses a worker that has just been removed, and no replacement is then accepted

**Found by** a model-run tester of the operator's tools, on real processes.

**How it showed.** The member n1 hung. The worker n6 was removed at the moment of healing, the answer was 200, and n6 then got a vote. Once it was stopped, the gates still listed n1. Replacing n1 got 400, "n1 does not hold the log", and replacing n6 got 404.
It is a race of about a second. It showed at the first try before the fix of bug 5053. Since then it needs another worker of a missed member's zone to hang too, and showed at the eighth try.

**Cause, by reading.** The healer reads the list of machines, waits for a silent machine's answer, and then begins the replacement whatever has been logged since. The removal checks the membership before it logs its order. And a successor is listed as a member only if it is still listed as a worker.

**Fix.** The healer reads the list again just before it begins. The two can still cross within one round trip, since the log knows nothing of the gates' list. So a worker that got its vote all the same is now listed as the member that it is, and can be replaced like any other.

**Tests.** `test_5243_healing_never_chooses_a_worker_that_has_been_removed`, and `tests/gateway/test_healing.py`.

**Cost.** One barrier for each healing.
