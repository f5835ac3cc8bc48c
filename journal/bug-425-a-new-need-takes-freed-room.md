# Bug 425: a new need took freed room ahead of older ones

**Found by** a model-run tester, by reading. It was reproduced in process, and not on real programs.

**How it showed.** A budget had room for one again. A need that began just then had its votes first, and the one that had waited stayed blocked. No budget was overdrawn.

**Cause.** `Slots._out_of_turn` looked only at needs that were in a queue.

**Fix.** A need that is in no queue joins a budget's, as `blocked`, if those who wait there can take all its room. A need that already waits
for another rule is exempt: with a rack's budget and the fleet's, three needs could send each other to the back of the two queues for ever.

**Tests.** `test_a_new_need_takes_only_the_room_that_older_ones_leave` and `test_a_new_need_gets_the_room_that_an_older_one_gives_up`.

**Cost.** The new need waits until the older one's slot has closed, which is at most 13 s. While any need waits in any queue, each new one costs a look-up for each budget.
