# Bug 5026: a stop or a hold got 503

Model-run testers found three causes, on real processes, and this journal admitted a fourth.

## Someone logs in

Forty logins made 35 of 1,035 stops fail. The leader declines a write whose gateway has missed a change of the tokens, and the gateway is meant to catch up and send it again.
It compared the leader's whole reason with words that are only the start of it, so it never did. A test even allowed the 503, as if an election had caused it. It now compares the start.

**Test.** `tests/log/test_outdated_basis.py` takes the reason from a real leader.

## Gates lag

A hold with no `of`, a mode, an approval, a cancel and a resolve all asked a gate something before they were logged, and were never logged if it was behind.

Asking nothing would lose what the question is for: the list of orders names an action's target, and a mode that is sent again is known as a repeat. So the gateway waits a quarter of a second for that, and then logs the order without it.
If an order with a scope then names no target, the decider that has the action checks the scope. Before, such an order was refused.

**Tests.** `test_orders_that_restrain_are_logged_while_no_gate_answers`, and `test_the_gate_checks_the_scope_of_an_order_whose_gateway_did_not_know_the_target`.

**Cost.** The answer is still 503 until a gate has judged the order. An order about an action that was logged in this way is listed with the action's id, and no target.

## The snapshot is larger than the reserve

A member that has been full for a while catches up by the leader's snapshot, which it writes beside its own. With 13,000 producers that is more than the 16 MiB in reserve, so the member could never help with a stop or an election.

The reserve now grows by twice the snapshot, which allows for its updates, in steps of 4 MiB and up to an eighth of the disk.

**Test.** `tests/log/storage/test_full_backlog.py`.

**Cost.** No disk for a snapshot under 2 MiB, and about 170 MB at the limit of producers.
