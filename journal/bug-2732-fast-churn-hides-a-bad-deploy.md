# Bug 2732: pods that are replaced while most fire hide a barred rollback

**Found by** a model-run tester, on real processes.

**How it shows.** Pods were replaced while most of them fired and the rollback was barred. Nobody was paged in 150 s. The fix of 2570 leaves this, and the code before it did the same.

**Fix.** It came in 0.10.0: see [the rule for rollbacks](the-true-rollback-or-none.md#pods-that-keep-being-replaced-2732-and-2570).
