# Bug 2132: a wiped member's rejoin grows with the log

**Found by** a model-run tester. **Narrowed:** the copy now uses every follower's link, but its time still grows with the log.

**How it shows.** With no archive, a log of 483 MB and links of 50 Mbit/s, a wiped machine was unready for 85 s, at a load of 115. The tester saw 75 s at a load of 19. It votes and answers long before that, once it has the snapshot and the tail.

**Cause.** `ready` also says that the member holds every segment, so that the next disk may go, or a backup be taken there.

**Why no fix keeps both.** 483 MB take 77 s on one such link, or 26 s on three, and the batches were random text. For any link there is a log that takes over a minute. So either `ready` comes late, or it comes before the member holds the log.

**The attempt.** `experiments/ready-before-history.patch` calls a member ready if every peer is up and holds all that it lacks. The same script then took 7.2 s, at a load of 77.
But `test_wiping_every_disk_in_turn_loses_nothing_however_slow_the_copies` objects, rightly: all five say that they are ready with four copies. An operator who then wipes the next disk is left with three.
By reading, a backup of that ready member would lack the old entries. And it turns unready again whenever a peer is down, which is when it is needed.

**The default** stays, since a late `ready` delays a repair and loses nothing. An archive or `retention_s` bounds what must be copied.

**Test.** `tests/known_bugs/test_long_histories.py` has the expected failure, and shows that the member votes meanwhile.

## What the time went on

The first look blamed the link, and missed that three other links stood idle. The member asked one peer for one piece of 4 MiB at a time. That had three effects.

1. One peer's link set the pace.
2. It stayed with a slow peer for the whole log, as long as each piece came within 2 s.
3. If a piece took longer, it asked the next peer for the same piece. Where its own link was the narrow one, those repeats filled it.

**Fix.** `log/raft/fetcher.py` fetches another segment from each follower, and after every piece picks the quickest free peer. It waits three times as long as the last piece took, from 2 to 16 s.
The leader is still asked last. A peer that takes over a second for a piece gets no segment beside the others'. The messages, the checks, the syncs and the meaning of `ready` are unchanged.

| real processes, one run each | before | after | load |
|---|---|---|---|
| 483 MB, each peer's link at 50 Mbit/s | 74.2 s | 31.5 and 31.7 s | 82 to 121 |
| 63 MB, the same links | 10 s, by the tester | 9.7 s | 120 |
| 483 MB, no limit | 3.2 s | 4.0 s | 88, 104 |

| 159 pieces in virtual time; links in pieces a second | before | after |
|---|---|---|
| Each peer 1.5 | 106 s | 38 s |
| The first follower 0.55, and the rest 10 | 289 s | 10 s |
| Its own link 0.3, which allows 530 s | Over 1,000 s | 537 s |
| Its own link 1.5, which allows 106 s | 106 s | 106 s |

The last row is what remains: if the member's own link or disk is the limit, nothing is gained. The hour of random faults with a rejoin of 65 s (bug 2111) was not run again, and may have lacked cores instead.

**A wrong guess.** The first version shunned a peer for 30 s after any timeout. One lost message then put the only quick peer out of use, and two of ten seeds took 66 and 94 s. With a second chance they take 42 and 46 s.

**Test.** `tests/log/test_copying.py`. Without the fix, 20 of its 25 cases fail.

**Cost.** While it copies, a member holds up to two more segments in memory, about 64 MiB, and three followers read for it instead of one. On a narrow link of its own, new entries compete with three pieces until those prove slow.
