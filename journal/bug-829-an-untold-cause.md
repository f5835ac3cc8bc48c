# Bug 829: a host stayed drained for another kind's symptom, and nobody was paged

**Found by** the checker, on random policies.

**Cause.** An undo that waits for a firing cause left the telling to that kind's own action or page. A kind that is not needed has neither: a `clear` premise may fail, or it may be a step that is not admitted.

**Fix.** `other_cause KIND` also pages after 60 s if that kind's case is idle.

**Test.** `tests/runbooks/test_untold_causes.py`.

**Cost.** One look-up for each blocked undo.
