# Bug 114: an accepted policy edit stopped all five gates for good

**Found by** the model-run testers of the rules and of backups.

**How it showed.** A drained host had recovered, and an edit gave its undrain one more premise. Every gate then raised at every
step. Entries were set aside one after another, and `resume`, a new policy and `recover` all got 503. If the undrain was already
pending, it ran on its old premises.

**Two causes.**

1. A partition keeps no watch for an undo whose premises hold, and infers from the policy what the arbiter was told. The edit
   changed that inference, so the new level looked like no change, and the arbiter kept the old one.
2. Setting an entry aside assumes that the fault is in the entry. Here it was in the state, so the next entry failed too. `set_aside`
   also ran the arbiter's reviews, and an error in those could not be set aside at all.

**The fix.** After an edit, every need in play is told again (`Shard.retell`). `set_aside` runs no rule. A second failure within an
hour stops all actions even if it is a report's, and a third halts the gate: it folds evidence and obeys orders, and decides nothing
until `resume`, which works all levels out afresh.

| Option for the loop | Why not |
|---|---|
| Catch the error in the step, and go on | The state is half changed, and a crash or a spin is not caught |
| Drop the need that was being decided | The error may be in a target's review or in a partition |
| Halt at the first failure | One bad entry would then silence every page about the fleet |

**Tests.** `tests/gate/test_failing_gate.py`, which also plants errors in four layers of deciding. The three cases pass.

**Cost.** While halted, no new page about the fleet is raised. An error in the fold of the evidence itself is still met entry by entry.
An edit tells the arbiter one level more for each need in play; that was not timed.
