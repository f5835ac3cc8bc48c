# Bug 2072: after an edit, "never asked" read as "was well"

**Found by** a model-run tester. After a lower threshold, or a rollback on another condition, a harmless deploy was rolled back for a symptom that began before it.

**Cause.** An edit only renamed a verdict's failures. Traces also kept the states that the old threshold had given them.

**Fix.** `evidence/deploys/unasked.py` puts each verdict in doubt on every new or stricter condition, and has it taken again. `evidence/conditions/strictness.py` makes traces forget what the old rule does not tell of the new one. The doubt stays if the verdict is over 300 s old, or the signal has changed.

**Failed attempt.** Doubting a lower `on_more_than` too lost rollbacks that `test_several_rollback_kinds.py` requires, so a kind still keeps its verdicts then.

**Test.** `tests/evidence/test_verdicts_after_edits.py`, with 60 seeds of edits and deploys. It lists no pods.

**Cost.** Where the doubt stays, there is no rollback. CPU was not timed.

**Left open, by reading only.** A relabelling that brings a stricter override does not reopen a verdict. The checker still accepts either answer after a condition has changed.
