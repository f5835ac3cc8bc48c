# Bug 2224: a hold from 0.8.0 cannot be released

**Found by** a model-run tester, on real processes. **Open.** 0.8.0 took `hold --select 'tags="a,b=c"'`. On `2e43f29` the same words get "there is no hold", and without the quotes they are refused. The hold stays, and its faulty host is not drained. By reading, so it is for a mistyped `role=db,rack=r0`.

**Cause.** `matchers.py:59` now quotes such a value in the canonical form, which is the hold's name. Stored holds keep the old form, and `gate/arbiter/holds.py:46` compares the two as text.

**Test.** `tests/known_bugs/test_operators_tools.py`, an expected failure.
