# Bug 5623: the client's release of one's own hold waits for a gate, and its repeat can lose its first answer

**Found by** a model-run tester of the fix of [bug 5481](bug-5481-a-lift-of-what-nobody-saw.md), on real processes, in two runs of two. It came with that fix, whose journal admits the first half as a cost. It is open. Nothing is lifted wrongly.

**How it shows.**

- With all gates paused, the Python client released two of its own holds. The one with `placed_by` was logged, and took effect when the gates went on. The plain one was never logged, and its hold stayed. Other orders are logged without waiting for a gate.
- A release with a `key` succeeded. Another person then held that host, and the same release under the same key raised "nothing was lifted". [The manual](../docs/api.md) gives it its first answer, which it got while nobody held the host.

**Cause.** `Client.call` reads `/v1/controls`, which needs a gate, and judges the release before the log sees it or its key. The command goes through the same code.

**A fix** would put "lift no other person's hold" into the order, for the gate to judge.

**Until it is fixed,** name yourself with `--placed-by` (`placed_by`).

**Test.** `test_5623_a_release_of_ones_own_hold_is_logged_while_no_gate_answers`, which is expected to fail. The second half has none.
