# Bug 950: a reopening dated a verdict later than the running gate did

**Found by** the simulator, with seed 9504 of `restores` and seed 7000000 of `signals`.

**Causes.** Past their ration, verdicts wait for a turn, and a shard hurries one when it looks at a failing need. A reopening looked at no need, so there the verdict kept its turn.
A running gate also moves the evidence's time on before an edit of the policy, and a reopening did so only after it.

**Fix.** A reopening takes needs from the same rationed lines, and hurries their verdicts (`Shard.refold`). It steps before an edit or a retraction wherever the dealer does.
The second change alone left seed 9504 failing. Hurrying by the evidence alone was rejected, since it would bypass the ration in a running gate.

**Tests.** `tests/gate/upgrade/test_hurried_verdicts.py`, which was the expected failure. Both seeds now pass. The step before an edit has no test of its own.

**Cost.** A reopening looks once at each need that moved. That was not timed.

**Left.** `backlog.put_off` can take a ledger's time for pruning as a verdict's turn, and so put a verdict off for 300 s in a small fleet. A failing service still has it at once.
