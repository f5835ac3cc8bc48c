# Bug 449: a stop costs a need its place in a budget's queue

**Found by** a model-run tester, on real processes.

**How it showed.** A budget's room came free during a stop. After `resume` it went to a need that had begun during the stop, and the older one stayed blocked, in six racks of six.

**Cause.** A need gets a new ticket in each queue, and `Slots._out_of_turn` asks only about the queue that it is in. The stop's queue has room for all.

**Fix.** Not yet fixed.

**Test.** `test_449_room_that_comes_free_during_a_stop_goes_to_the_oldest`, in `tests/known_bugs/test_stops_and_budgets.py`, is expected to fail.
