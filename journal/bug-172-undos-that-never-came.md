# Bug 172: an undo never came, with no page

**Found by** the model-run testers of evidence and of wrong actions, in two ways.

**Cause.** A recovery was dated by the subject's oldest healthy run, and a series that rests between the thresholds has none, so a second undo was never newer than
the first. And a server's run was broken whenever its twin had scraped twice meanwhile, which a faster twin always has.

**Fix.** A recovery is dated by the series that was last to clear. A twin breaks no run that its own samples agreed with throughout.

**Tests.** `test_a_recovery_is_dated_by_the_variant_that_recovered` and `test_the_slower_server_of_a_pair_clears_too`. Both cases pass.

**Cost.** None in formats. Not timed.
