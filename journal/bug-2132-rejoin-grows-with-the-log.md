# Bug 2132: a wiped member's rejoin grows with the log

**Found by** a model-run tester. **Open.**

**How it shows.** With no archive, a log of 483 MB and links of 50 Mbit/s, a wiped machine was unready for 85 s, at a load of 115. The tester saw 75 s at a load of 19. It votes and answers long before that, once it has the snapshot and the tail.

**Cause.** `ready` also says that the member holds every segment, so that the next disk may go, or a backup be taken there.

**Why no fix keeps both.** 483 MB take 77 s on such a link, and the batches were random text. For any link there is a log that takes over a minute. So either `ready` comes late, or it comes before the member holds the log.

**The attempt.** `experiments/ready-before-history.patch` calls a member ready if every peer is up and holds all that it lacks. The same script then took 7.2 s, at a load of 77.
But `test_wiping_every_disk_in_turn_loses_nothing_however_slow_the_copies` objects, rightly: all five say that they are ready with four copies. An operator who then wipes the next disk is left with three.
By reading, a backup of that ready member would lack the old entries. And it turns unready again whenever a peer is down, which is when it is needed.

**The default** stays, since a late `ready` delays a repair and loses nothing. An archive or `retention_s` bounds what must be copied.

**Test.** `tests/known_bugs/test_long_histories.py` has the expected failure, and shows that the member votes meanwhile.
