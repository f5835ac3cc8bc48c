# 328. A `CancelledError` from inside a Python reasoner leaves its need unasked

Found by a model-run tester of the clients.

**Cause.** It passed for the worker's own cancellation, so the call ended with no conclusion and kept its seat.

**Fix.** If nobody cancelled the task, it is an abstention like any other exception.

**Test.** `tests/models/test_odd_reasoners.py::test_an_answer_after_the_timeout_or_a_cancellation_of_its_own_is_an_abstention`. The script passes.

**Cost.** None.
