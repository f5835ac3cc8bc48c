# 309. A Python reasoner that raises or answers while being cancelled kills its worker

Found by a model-run tester of the clients. The replicas' process ended with a `KeyError` on up to five machines.

**Cause.** A call that had been cancelled went on to delete its seat, which was gone or belonged to a newer call.

**Fix.** Only a seat's present call concludes. An answer after a caught timeout is late, and no vote.

**Test.** `tests/models/test_odd_reasoners.py::test_a_call_that_outlives_its_cancellation_concludes_nothing`. The script passes.

**Cost.** None.
