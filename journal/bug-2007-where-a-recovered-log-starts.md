# Bug 2007: a recovered cluster did not know where its log starts

**Found by** a model-run tester.

**How it showed.** Segments expired after a backup was taken. In the cluster that was recovered from it, `first_position` was 1, and `/v1/log` with no `from` got 410.
After a move of the archive, or if the archive had been unset while they expired, those segments were paged as lost.

**Cause.** The start came from this generation's retention alone. The note of an earlier generation's deletions was not copied in a move, and was written only to the present archive, though former ones were deleted from too.

**Fix.** The note goes to every archive that is deleted from, and a move copies it. Each member looks for the newest noted segment that no archive and no peer has, and reports the log as starting after that.
Moving the ledger's horizon instead would have deleted markers for good on the word of an archive, and 0.8.0's members, which share the log in an upgrade, would not have followed.

**What failed.** The first version ignored peers' copies. Members keep different numbers of segments, so one called a segment gone that another still had. 4 of 150 seeds showed it.

**Tests.** `tests/log/archive/test_any_order.py`, which also checks the reported start after each step.

**Cost.** While a member has segments of an earlier generation, it reads the notes every 2 s. It looks at segments only when something has changed. So `first_position` may be too low for a few seconds after a start. This was not timed.
