# Bug 541: the simulator crashed on Python 3.13 and 3.14

Found by a model-run tester who was comparing interpreters.

**Cause.** From 3.12 on, an eager task asks its loop `is_running`, which the simulated one lacked. From 3.14 on, the current task belongs to the thread and not
to the loop. A killed process unwinds inside its killer's task, so none of its tasks could run, the errors were suppressed, and its lock on the data folder stayed.

**Fix.** The simulated loop says that it is not running, so no task starts eagerly. The killer's task is set aside while the victim unwinds.

**Test.** Any seed that kills a process, such as `galewatch simulate system --seeds 2`, under conda-forge's 3.13 and 3.14. The suite runs under one Python, so it shows this only there.

**Cost.** Two more private functions of asyncio are used.
