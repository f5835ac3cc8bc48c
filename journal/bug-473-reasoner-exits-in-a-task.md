# 473. A reasoner that exits in a task of its own ends the replicas

Found by a model-run tester, on real processes.

A Python reasoner called `sys.exit` under `asyncio.wait_for`, for one host. The replicas were started 45 times in 80 s, and unrelated drains took up to 10 s. With an ordinary exception there, nothing restarted.

**Cause.** The fix of 456 caught the exit only in the calling task. From any other, asyncio raises it out of the event loop.

**Fix.** A context variable marks the reasoner's call and every task that stems from it, and the loop's task factory turns an exit in those into an abstention. The worker's own tasks are untouched.

**Test.** `test_a_reasoner_that_calls_exit_in_a_task_abstains_and_other_tasks_still_can`, on both event loops. The tester's script now shows 5 starts, and drains in 0.2 to 0.5 s.

**Cost.** One Python call for each task, in a worker that has a Python reasoner.

**Not covered.** An exit in a bare callback of the loop, or in an `asyncio.Task` that is constructed directly, and `os._exit`.
