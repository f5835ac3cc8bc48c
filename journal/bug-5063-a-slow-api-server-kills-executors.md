# Bug 5063: a slow API server got all five executors killed

**Found by** a model-run tester of 0.10.0, on a real control plane behind a slow proxy.

**How it showed.** With 30 drained nodes, and 3 s for each list of pods, the supervisors replaced the executors ten times in 230 s. Those processes make every call and send every page.

**Cause.** The look for stranded pods is a vital task, whose every wait must end within 75 s. It awaited one `gather` over all servers, and each server's look lists one node after another. So one slow server also held up every other site's trouble.

**Fix.** The vital loop only sleeps, and starts a look at each server whose last one has ended. Making the task not vital would have ended the kills, but not the wait of one site for another.

**The same mistake elsewhere.** We read the executor's other vital tasks, and discovery's. They wait only for Galewatch's own processes, with timeouts, and start a task for each call to an outside system.

**Tests.** `tests/executor/test_stranded.py`. It counts the watchdog's beats, and takes no 75 s.

**Cost.** None: the same requests are made.
