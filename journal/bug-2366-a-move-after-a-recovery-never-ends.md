# Bug 2366: after a recovery from a backup that precedes an archive's move, the move does not end

**Found by** a model-run tester.

**How it showed.** A cluster was backed up, its archive was moved, and the old one was deleted once `archive_moving` was false. Retention then deleted the log's start. It was recovered, and the new archive was set again.
After 60 s the move had not ended, and `archive_failing` stood. Expired positions, and `/v1/log` with no `from`, got 503.
Failed 2 of 2, and once with the expiry before the move. It passed with nothing expired. On 0.8.0 the move ended, and both reads got 410.

**Cause.** `was_deleted` in `log/archive/archive.py` needs an answer from every archive in use, and the backup's log has the deleted one among those.

**Fix.** Where a note says that retention deleted a segment, only the present archive must answer. A former one that does answer, and has the segment, still counts.

**Test.** `tests/recovery/test_damaged_and_old_backups.py`.

**Cost.** While a former archive is away, a segment that retention had deleted reads as expired even if that archive still has a copy. That also let a move lose segments, so [bug 2433](bug-2433-a-move-in-an-outage-drops-recovered-segments.md) narrowed the rule.
