# Bug 2734: a live undo lifts a drain whose own undo is in shadow (open)

**Found by** a model-run tester, on real processes.

**How it shows.** Two kinds drain one host, and only one's undo is live. That undo lifts both. The code before the fix of 2540 did the same.

**Attempt.** None was made, and it has no test.
