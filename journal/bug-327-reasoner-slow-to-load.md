# 327. A Python reasoner that takes longer than `timeout_s` to load never votes

Found by a model-run tester of the clients. With a 25 s constructor, five machines loaded it 24 times in 100 s.

**Cause.** Loading ran inside a call's time limit, and its result was dropped with the call.

**Fix.** Loading is one task, which calls wait for and cannot cancel.

**Test.** `tests/models/test_odd_reasoners.py::test_a_reasoner_that_loads_for_longer_than_a_call_may_take_is_loaded_once`. The script passes.

**Cost.** None.
