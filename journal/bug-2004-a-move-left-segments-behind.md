# Bug 2004: an archive's move left segments behind, and said that it was done

**Found by** a model-run tester.

**How it showed.** Retention deleted a segment, and a backup brought it back. It was archived again, the archive was moved, and the old one was deleted once `archive_moving` was false. Its events were then nowhere.

**Cause.** A generation leaves a note in the archive of how far it has deleted. The move skipped all that an earlier generation's note covered, without looking.

**Fix.** A move skips a segment only if a note covers it, and every archive in use says that it lacks it. Each must also show some other object, since refused keys look like a missing one.
The same mistake was in the move's logged progress, which may be days old or come with a backup. So a move now ends with a look for every kept segment, and copies any that is missing.

**Tests.** `tests/log/archive/test_any_order.py` reads every acknowledged entry on every member after each step of a seeded order of writes, expiries, moves, outages, backups and recoveries.
Without the fixes for this bug and 2007, its reads fail in all three stories and 5 of 12 seeds. With them, 150 seeds passed.

**What failed.** The first version took only a member's own sign as proof that an archive could be read, though a new archive may have just the others'.

**Cost.** One more look for each archived segment, and a second reading of those on the leader's disk. From `settings set archive` until `archive_moving` is false, between folders, two moves each:

| segments | 0.8.0, load average 18 | fixed, load average 36 |
|---|---|---|
| 2 | 4.6 and 2.4 s | 2.8 and 3.6 s |
| 14 | 8.6 and 5.3 s | 11.3 and 8.8 s |
