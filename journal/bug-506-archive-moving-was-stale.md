# Bug 506: `archive_moving` was false just after the archive was changed

**Found by** a model-run tester. A script that followed the manual deleted the old archive, and lost 12 of 42 acknowledged batches.

**Cause.** Status compared the log's archive with the gateway's copy of the settings, which is refreshed twice a second.
[Bug 103](bug-103-archive-move-ends-early.md)'s fix had added that comparison, and left both sides of it cached.

**Fix.** No answer on which a person deletes data comes from a cache.

| answer | now |
|---|---|
| `archive_moving` | Read at the head: the gate's setting, and then a member that has committed as far. Any failure gives true |
| A change of archive that an executor passes on late | The leader declines it if a setting, or an election, came after it was read. Otherwise, after A, B and A again, B could come into use once status had let it go |
| `fewest_copies` | The members are asked for each request. It used to count a wiped disk for up to 3 s |
| `ready`, and the end of `machine replace` | Unchanged. The first is about the member's own disk, and the second rests on a committed entry |

**Tests.** `tests/system/test_safe_to_delete.py`, `tests/gateway/test_status.py` and `tests/log/archive/test_late_archive_setting.py`.

**Cost.** Each `/v1/status` makes a barrier and four small calls between members, and may wait 0.6 s for them. `/metrics` makes none.
With no quorum, `archive_moving` is true even in a cluster that never had an archive.
