# Bug 2091: after a 429, an old message closed or reopened an incident

**Found by** a model-run tester, on real processes of 0.8.0.

**Cause.** A sender slept through `Retry-After` after its message had been judged current, and then sent it unchecked. Meanwhile another machine had sent that message and the opposite one.

**Fix.** Nothing starts during a pause. Each message is checked against a fresh listing just before it leaves, and [again afterwards](what-receivers-have.md), where the cost is too.

**Test.** `tests/executor/test_what_receivers_have.py`.
