# Bug 456: a Python reasoner that called `sys.exit` ended its worker

**Found by** two model-run testers, by reading. A third showed it on real processes.

**How it showed.** The exit passed through the event loop, so the machine's replicas would restart at every call, where an exception is promised to be an abstention.

**Cause.** `SystemExit` is no `Exception`.

**Fix.** It is an abstention, while loading and while reasoning. An exit in a task of the reasoner's own was [473](bug-473-reasoner-exits-in-a-task.md).

**Test.** `test_a_reasoner_that_calls_exit_abstains`.

**Cost.** None.
