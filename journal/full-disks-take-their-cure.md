# Full disks take the settings that cure them

**The problem.** Once three members' disks were full, the log took nothing but a stop. `settings set archive` and `retention_s` were refused like any other write, so only larger disks helped. At a hundred times the fleet a member stores 4 TB a day, which makes this an ordinary mistake.

**The rule.** The reserve that pays for a stop also pays for a record that changes one of those two settings. The rest of the way was open already: gates' marks, changes of the archive and expiries all come from the reserve, and an order ends its own round, so it needs no tick.

**What that alone missed.** It passed on real processes with five small file systems: 14 segments moved, and a faulty host was drained. But it passed by luck. A member took an archive into use only while it was *ready*, which means that something committed in the last 1.5 s, and on full disks nothing does.
The setting's own commit made members ready just long enough. Had the first attempt failed, as when a folder is mounted late, no second would have come. The archiver now asks only that the member has all that its leader says has committed.

**Tests.** `tests/log/storage/test_full_disks.py` sets each on five full disks, sees retention make room, and takes an archive into use five seconds after the last commit. Retention on full disks has not run on real processes.

**The cost.** Two gates must still run, since only a gate can tell a new setting from a repeat. An operator who sends such settings without end could spend the 16 MiB that a stop needs, until [bug 5026](bug-5026-an-order-gets-503.md) was fixed.
