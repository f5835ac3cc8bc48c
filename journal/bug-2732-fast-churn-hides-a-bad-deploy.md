# Bug 2732: pods that are replaced while most fire hide a barred rollback (open)

**Found by** a model-run tester, on real processes.

**How it shows.** Pods were replaced while most of them fired and the rollback was barred. Nobody was paged in 150 s. The fix of 2570 leaves this, and the code before it did the same.

**Attempt.** None was made, and it has no test.
