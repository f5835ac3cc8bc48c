# Bug 477: after a stop, older needs that take nothing hold a budget's room in turn

**Found by** a model-run tester, on real processes. **Not yet fixed.** It came with the fix of 449.

**How it showed.** During a stop, eight hosts failed in a rack that allows one drain. The reasoner gave no answer about the first seven, and
was for draining the eighth. That was drained 96 s after `resume`, with the budget unused until then. Before that fix it took 0.3 s. The seven paged as escalated.

**Cause.** A stop gives every need a ticket, and `Slots._out_of_turn` lets only as many open a slot as the budget has room for. One that ends with
no action hands the room to the next, whose 13 s begin only then. So the wait is one slot for each budget's worth of older needs, and not one slot in all.

It also pages falsely. After an outage during a stop, `resume` paged `rollback_budget` with none of it used, since waiting behind older needs pages as soon as a full budget does. No test shows that.

**Test.** `tests/known_bugs/test_turns_after_a_stop.py`.
