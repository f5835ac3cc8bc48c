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

**A wrong guess.** I first went by the snapshot on disk. The stage's test passed, and the real cluster still failed: a snapshot is written only when a segment is sealed, and the producers had all come since.
So the ledger now counts what its producers will take once each has a whole history.

**Test.** `tests/log/storage/test_full_backlog.py`.

**Cost.** No disk up to about 1,600 producers, and about 170 MB at their limit. A new producer costs one addition, and a batch nothing.

## Settings spend the reserve

`archive` and `retention_s` are taken on full disks, and enough of them left no room for a stop. The leader now declines them once no majority has a quarter of its reserve left. Members say so in their replies to heartbeats. A count at the leader would have started again at each election.

**Test.** `test_those_settings_cannot_spend_the_room_that_a_stop_needs`.

## What stays open

Both are in `tests/known_bugs/test_log.py`.

- A disk that is already full cannot enlarge its reserve. If new producers then make the snapshot outgrow it, that member cannot help with a stop (bug 5360).
- Three disks that fill at a stroke, under more writes than the reserve, still hold a stop up ([bug 235](bug-235-clocks-full-disks-and-gates-down.md)).

A fixed reserve for the worst case would end both: 64 MiB in flight, an entry of 128 MiB and twice a snapshot of 85 MB, or about 380 MB on each disk. That is nothing in production, but nearly 2 GB for each local cluster, of which the tests run dozens at once. It was not built.
