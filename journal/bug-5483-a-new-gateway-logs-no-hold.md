# Bug 5483: a gateway that started while the gates were stuck logged no hold

**Found by** a model-run tester of [bug 5026's fix](bug-5026-an-order-gets-503.md), on real processes. It first showed at the first two members of a rolling upgrade. With the gates paused and the gateways restarted, a stop was taken, but holds and a mode got 503 and never reached the log.

**Cause.** Nearly every route waits until a gate has told the gateway the policy. That is meant to keep orders out of a log that is not yet founded.

**Fix.** The log's head already says whether it has a policy. A hold, a mode and a cancel now go by that, and so does the read of the head that comes before a timed hold. Dropping the check altogether would have let a gate refuse a sound order in mid-founding, for good under its key.

**Test.** `test_they_are_also_logged_by_a_gateway_that_has_never_heard_from_a_gate`.

**Cost.** None on any hot path, so nothing was timed. The answer is still 503 until a gate has judged the order.

**What stays open.** A team's cancel still gets 503 there, unlogged. It would name no target, and in mid-upgrade 0.10.0's gates refuse such a cancel for good under its key, though another machine could have taken it. The exception can go once no release before 0.11.0 shares a log. The test is in `tests/known_bugs/test_new_gateways.py`.
