# Bug 5240: after a restore by hand, a member of the abandoned history overwrites the log

**Found by** a model-run tester of the operator's tools, on real processes.

**How it showed.** n6 healed n1, and the leader changed three times. With n6 off, n1 to n5 were [restored by hand](../docs/recovery.md#copies) from copies older than the healing, and resumed. They acknowledged events and a hold. Then all restarted, and n6 with them.
n6 was elected. Every event since the restore was gone, and so was the hold. The generation went back to 0, nothing was stopped, and the held host was drained. That was so in four runs of four. With n6's data folder emptied, nothing was lost.

**Cause, by reading.** A generation that the log begins by itself goes on from the copies' low term. Only `recover` raises the term to the generation's number. No message between members names the log's generation, and a member votes for any candidate whose last term is higher. After a start, it knows only its sealed entries to be committed, so it lets the rest be cut.

In two runs in which the abandoned history was shorter, n6 was elected too, but did not last. The one that was traced had used one term for the same index in both histories, so the followers' logs crashed on its entries, and the five then elected one of their own. When n6 started beside five that were running, it lost the election, in two runs of two.

**Fix.** A candidate's term is above its generation's number, which is a Unix second, and so above every term of a history that was given up. A leader that has begun a generation takes no write in its old term, and stands again as soon as that start has committed. This covers a restore, a copy and a sighting alike. A cluster that 0.10.0 restored makes the same step under its first leader of this release.

| Option | Why not |
|---|---|
| Refuse to vote for a candidate of an earlier generation | After a start, a voter cannot tell whether its own generation committed, so three members could refuse one another for good |
| Raise the term as members in doubt are admitted | It misses copies and sightings, and a term that equals the generation is how the log knows a fresh recovery |

**Test.** `test_5240_what_a_restored_cluster_acknowledges_outlives_a_later_members_return`.

**Cost.** One more election for each generation that the log begins.
