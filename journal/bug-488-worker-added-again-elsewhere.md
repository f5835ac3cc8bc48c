# Bug 488: a worker that was added again elsewhere is dialled at its old address

**Found by** a model-run tester, on real processes.

**How it showed.** A worker from `init` was removed, and added again at another address. It voted and served, but the overview said that its gateway did not answer. The cluster was then recovered onto it and four new machines. The old members came back, did not stand down, and both clusters drained one host. With a new name for the worker, they stood down.

**Cause.** `Site.locate` prefers the folder's address for a name to the log's. So the members never meet the worker, and do not ask it about a recovery. `machine replace` refuses a name that has had another address, and `machine add` does not.

**Fix.** Not yet fixed.

**Test.** `test_488_a_worker_that_was_added_again_elsewhere_is_asked_there`, in `tests/known_bugs/test_moved_workers_and_archive_keys.py`.
