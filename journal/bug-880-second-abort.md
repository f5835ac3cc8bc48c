# Bug 880: an action that a person aborted is judged by its symptom

**Found by** the checker (`items ladders`, seed 1), once the fix of bug 828 had changed that run.

**Cause.** Only an abort's first reason was kept. If that was the symptom's going, a person's later hold, stop or cancel left no trace, and a `done` action was judged as usual.

**Fix.** A person's reason replaces that one, so the outcome is `unknown`.

**Test.** `test_a_persons_abort_counts_though_the_recovery_had_begun_one`, in `tests/runbooks/test_clear_items.py`. **Cost:** one check of holds at each review of such an action.
