# Bug 2343: a drain that a stop aborted, resolved as done, halts its ladder

**Found by** a model-run tester, on real processes.

**How it showed.** A stop aborted a ladder's drain part way. After `resume`, a person finished the drain and resolved it as `done`. No step followed, and the page still said that the drain was not wholly in force. A drain that failed by itself lets the ladder go on (bug 2303).

**Cause.** The aborted step's outcome is `unknown`. `Orders._resolve` revisits such a trial only for `failed`, so after `done` it never calls for more.

**Fix.** Such a step settles from the moment it is resolved, and is then judged like any other.

**Test.** `tests/runbooks/test_steps_after_orders.py`.

**Cost.** The action's outcome changes from `unknown` to that verdict.
