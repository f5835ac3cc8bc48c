# Bug 489: a worker calls the target after a restore's stop (open)

**Found by** a model-run tester, on real processes.

**How it showed.** Ten drains were running on workers. The five members were restored from earlier backups, with their witnesses deleted, and the workers ran on. In the second after the new generation's stop, the target got 20 plain `settle` calls about actions that the log did not know. By the code, such a call carries a Kubernetes drain on. That was not run.

**Cause.** `executor/view.py` compares indexes, and not generations. The view's index is from the lost history and is above the restored head, so it seems to include every order. The supervisor restarts the executor only a moment later.

**Fix.** Not yet fixed.

**Test.** `tests/known_bugs/test_workers_after_a_restore.py` is expected to fail.
