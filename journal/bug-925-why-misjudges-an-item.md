# Bug 925: `why TARGET` judges a unit or an instance by its whole target's evidence

**Found** by a model-run engineer, while writing a test for each state of a kind. It was in no release.

**Cause.** A portrait has the symptoms of the whole target, but a kind with label parameters has a need for each item. So a firing series that lacked
the label was `deciding` for ever, and one unit's undo was `not_needed` while another unit failed, although a hold was what kept it back.

**Fix.** For such a kind, the answer goes by whether the arbiter has given an item its turn.
Four reasons also say more: the time left to settle, the outcome of a step that was tried, that a ladder has halted, and which cause a rollback waits for.

**Test.** `tests/runbooks/test_prospects.py`. **Cost.** None outside a question.
