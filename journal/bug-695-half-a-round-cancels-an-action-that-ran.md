# Bug 695: after a recovery, half a round cancels an action that ran

Found by a model-run test of rounds, from reading the gate, and reproduced on a gate that a test drives.

A backup can end in mid-round. The order that begins the new generation then ended that round, and the gate first ruled on the half that was left. Say it held a claim
and a look-alike, and the lost half ended that look-alike. The original granted the claim and drained the host. The recovered cluster called the action `cancelled`, which says
that it never ran, so the host stayed drained with no page. 0.7.0 had ruled on the claim at once, and called it `unknown`. With no claim in the backup, it too could cancel.

**The fix.** A new generation is obeyed before the levels are heard, so every unfinished action is in doubt before anything can cancel it. The round's results then count as late ones do.

**Tests.** `tests/gate/test_rounds.py`: with no record, a claim or a `void` in the half round, which all failed before, and with a `done`.

**Cost.** An action whose claim or `started` is in that half round shows as `claimed`, and not `unknown`, until the resume settles it.
