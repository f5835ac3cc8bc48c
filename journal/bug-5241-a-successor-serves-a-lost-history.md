# Bug 5241: after a restore by hand, a worker that is healed in again serves the abandoned history

**Found by** a model-run tester of the operator's tools, on real processes. It is open.

**How it showed.** n6 healed n1, and a segment was sealed. n1 to n5 were restored by hand from older copies, and all six machines' witnesses were deleted. n6 ran as a worker. Later n1 died, and healing chose n6 again.
It got a vote, and `GET /v1/log` there answered with the abandoned history's events, at positions that had been acknowledged to others. It did not become ready, and the cluster stopped itself with "the log has lost entries that n6 saw". That was so in three runs of three, and not with n6's data folder emptied.
In one more run, in which the leader sent entries and no snapshot, n6's log crashed at each start instead.

**Cause, by reading.** A worker keeps the log that it held as a member. A generation that the log begins by itself has the same lineage, so nothing sets that log aside. A follower trusts all that it has sealed, even after it has installed a snapshot. [Bug 5240](bug-5240-a-lost-historys-member-is-elected.md) has the same root.

**Until it is fixed,** empty such a machine's data folder as part of the restore.

**Test.** `test_5241_a_member_that_joins_a_restored_cluster_serves_only_its_history`, which is expected to fail.
