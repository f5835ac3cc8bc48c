# Bug 402: a version that had failed passed for well when it came back for a moment

**Found by** the model that traced the checker's disagreements, on rehearsed seed 9062.

**How it showed.** v0 was failing when v1 replaced it. The inventory showed v0 again for 1.5 s, with no sample. When v3 failed, it was
rolled back to v0.

**Cause.** The second period counted as heard, and nothing had failed in it.

**The fix.** A version that was failing is unknown until a sample that is not bad is dated after it came back. That was already so of one
that had been rolled back.

**Test.** `test_a_version_that_failed_is_unknown_until_it_has_been_well_again` in `tests/gate/deploys/test_version_cohorts.py`.

**Cost.** A page in place of a rollback, if the inventory dates the return later than all of its samples. Not timed.
