# Bug 2382: a departed target withholds a new label

This fix left part of the bug, and [a later rule](two-stories-of-a-missing-target.md) replaced it. It came with [the fix of 2210](absent-targets.md), and was in no release. Found by a model-run tester.

A label put on all of a host's targets was ignored for ten minutes after any other target of that host left. So the host was drained under `hold --select maintenance=true`, with no page.

**Cause.** `Witnesses._label` counted the departed target's old labels against an edit of the others. The same mistake held back a rack that was edited on one target after another.
And a new follower doubted every new label in the fleet while any job was short.

**Fix.** An edit passes once it has reached every listed target, in place or by a pod's replacement. An absent target still disputes a label if it has a value that the others have not lately had.
A follower also [notes which labels are disputed](absent-targets.md#targets-that-left-for-good), and its successor doubts a new value only for those.

**Runs.** With Prometheus 3.5 the host was drained before the fix, and is held after it. The control passes, as do the three variants of 2210.

**Test.** A seeded test of edits failed 58 of 60 seeds before.

**Cost.** See [the design](absent-targets.md#targets-that-left-for-good).
