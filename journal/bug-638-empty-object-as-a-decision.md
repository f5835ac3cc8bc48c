# Bug 638: the client returns a proxy's `{}` as an action's decision

**Found by** a model-run tester, through a relay that cut or replaced 217 answers. **Open.** Each action ran once, but `act` returned `{}` three times in four.

**Cause.** The client checks the shape of the answers to batches, patches and series. For the rest, any whole JSON passes.

**Test.** `tests/known_bugs/test_replaced_answers.py`, an expected failure.
