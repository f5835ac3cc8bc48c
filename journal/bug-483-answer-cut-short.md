# 483. A webhook's status is thrown away if its body is cut short

Found by a model-run tester, on real processes. **Not yet fixed.**

A target answered 202, and died inside the body. It came back and said `void`, and got a second attempt. A 200 that was cut short, from a target that cannot settle, ended as `unknown`.

**Cause.** `Caller.call` reports an error in reading the body as no answer.

**Test.** `test_483_*` in `tests/known_bugs/test_odd_answers.py`, which is expected to fail.
