# Bug 861: a step that is undone before it is judged leaves a fault with no action and no page

**Found by** a model-run tester.

**Cause.** A drain, the last step of a ladder, was undone while it settled, and the symptom came back. The episode went on, so no step was taken again. A kind with an undo never paged `no better`.

**Fix.** A step that did not help pages once it is no longer in force, unless a next step is needed. Taking it again would break "once in an episode".

**Test.** `test_a_step_that_was_undone_and_did_not_help_pages`, in `tests/runbooks/test_items.py`. **Cost:** one look-up for each such trial.
