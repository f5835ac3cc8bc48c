# Bug 449: a stop costs a need its place in a budget's queue

**Found by** a model-run tester, on real processes.

**How it showed.** A budget's room came free during a stop. After `resume` it went to a need that had begun during the stop, and the older one stayed blocked, in six racks of six.

**Cause.** A need gets a new ticket in each queue, and `Slots._out_of_turn` asks only about the queue that it is in. The stop's queue has room for all.

**Fix.** This is the third bug in that order, after 149 and 425, so there is now one rule. A need gets one ticket, the position at which it was first blocked, and keeps it from queue to queue.
Up to its commit, it may have only the room that older needs leave in each budget that bears on it. While its slot is open it has a place in all of those budgets' queues.
A need only ever waits for older ones, so a rack's budget and the fleet's cannot send needs round in a circle, and the exemption of 425 is gone.

**Tests.** `test_room_that_comes_free_during_a_stop_goes_to_the_oldest`, and the seeded `test_under_a_racks_and_the_fleets_budget_room_goes_to_the_oldest_and_nobody_starves`,
which mixes stops, holds, edits, undos and restores, and fails on 18 of 20 seeds without the fix. The tester's script passes on real processes.
`test_a_need_that_is_woken_and_loses_its_place_to_another_is_not_decided_again` expected two waiting needs to race for one place. A person's action now takes that place.

**Cost.** CPU time of a `resume` with 40 and 10,000 needs stopped, under both budgets: 2 ms and 0.38 s before, 4 ms and 0.96 s after (one run each, load average 73). It opens 1,000 slots in place of 10,000.
A younger need waits until an older one's slot has closed, which is at most 13 s, and at first was that for each budget's worth of them ([477](bug-477-turns-after-a-stop.md)). A case has one more field, with a default.

**Not covered.** Hosts that are not ready, and targets that a budget counts already, have other room, and so queues of their own. There is no order between those queues. Two needs that have never been blocked still race.
