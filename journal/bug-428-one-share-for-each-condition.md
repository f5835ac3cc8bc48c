# Bug 428: a shadow kind's `on_more_than` decides the real kind's verdicts (open)

**Found by** a model-run tester of rollbacks. 0.6.0 has it too.

**How it shows.** A second rollback kind rests on the same condition with another `on_more_than`. With 0.9, the real rollback goes to a version
that failed on 3 of 4 hosts. With 0.1, it skips one that failed on 2 of 8. Nobody is paged.

**Cause.** `rollback_symptoms` keeps one share for each condition: that of the last kind in the policy, whatever its mode.

**No fix has been tried.** The evidence knows no modes. So each `Failure` would have to name its share, and each kind heed only its own.

**Test.** `tests/known_bugs/test_shares_of_rollback_kinds.py`, a strict expected failure.
