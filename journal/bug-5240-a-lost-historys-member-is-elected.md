# Bug 5240: after a restore by hand, a member of the abandoned history overwrites the log

**Found by** a model-run tester of the operator's tools, on real processes. It is open.

**How it showed.** n6 healed n1, and the leader changed three times. With n6 off, n1 to n5 were [restored by hand](../docs/recovery.md#copies) from copies older than the healing, and resumed. They acknowledged events and a hold. Then all restarted, and n6 with them.
n6 was elected. Every event since the restore was gone, and so was the hold. The generation went back to 0, nothing was stopped, and the held host was drained. That was so in four runs of four. With n6's data folder emptied, nothing was lost.

**Cause, by reading.** A generation that the log begins by itself goes on from the copies' low term. Only `recover` raises the term to the generation's number. No message between members names the log's generation, and a member votes for any candidate whose last term is higher. After a start, it knows only its sealed entries to be committed, so it lets the rest be cut.

In two runs in which the abandoned history was shorter, n6 was elected too, but did not last. The one that was traced had used one term for the same index in both histories, so the followers' logs crashed on its entries, and the five then elected one of their own. When n6 started beside five that were running, it lost the election, in two runs of two.

**Until it is fixed,** wipe every machine that has become a member since the copies were made, or use `recover`.

**Test.** `test_5240_what_a_restored_cluster_acknowledges_outlives_a_later_members_return`, which is expected to fail.
