# Bug 542: regrouping a service, or declaring a signal, makes a zone's workers unready

A model-run tester found it, with two workers in a zone.

**Cause.** A worker that came to read a series lacked its past. Its only way to get that was a new session, which loaded everything again.

**Fix.** Neither edit ends a session. The worker asks its gate for the past of just those targets, and takes no stance on them meanwhile. Groups that move take the same way. See [workers with slices](sliced-workers.md).

**Tests.** `tests/replica/test_several_workers.py::test_a_service_that_changes_its_group_takes_its_past_along_and_ends_no_session`, and `tests/replica/test_slices.py`.

**Cost.** One capture in the gate for each request, at most four a second for a worker. The worker takes no events while it waits for the answer.
