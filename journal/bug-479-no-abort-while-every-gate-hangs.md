# Bug 479: a stop aborts nothing while every gate hangs (open)

**Found by** a model-run tester, by reading, and then shown on real processes by a model-run fixer.

**How it showed.** The stop was acknowledged, and a running action got no abort in the 75 s until the gates returned. With the gates up it came in 0.1 s.

**Cause.** Executors learn of aborts only from a gate. They read the log's newest stop only before a new effect.

**Fix.** Not tried.

**Test.** None yet.
