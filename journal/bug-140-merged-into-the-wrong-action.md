# Bug 140: a person's action was merged into one that would not happen

**Found by** the model-run testers of the rules, of the record and of wrong actions. The answer was "already in force", and the host was
not drained, or the agent's parameters ran in the person's name.

**Cause.** `Requests._merges` looked at the kind alone. It ignored an abort, an unknown outcome and the parameters, and an undo that failed
part way left no mark.

**Fix.** Only an action with alike parameters merges, and only if it is running its course or is wholly in force. Any other request is
judged as a new action. A force keeps its parameters, and is marked when its undo fails part way.

**Tests.** `tests/gate/inventory/test_merges.py`. The three cases pass.

**Cost.** More answers are `blocked`. 0.6.0 kept no parameters with a force, so the upgrade reads them from the history (bug 460). Not timed.
