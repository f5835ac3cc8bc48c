# Bug 5241: after a restore by hand, a worker that is healed in again serves the abandoned history

**Found by** a model-run tester of the operator's tools, on real processes.

**How it showed.** n6 healed n1, and a segment was sealed. n1 to n5 were restored by hand from older copies, and all six machines' witnesses were deleted. n6 ran as a worker. Later n1 died, and healing chose n6 again.
It got a vote, and `GET /v1/log` there answered with the abandoned history's events, at positions that had been acknowledged to others. It did not become ready, and the cluster stopped itself with "the log has lost entries that n6 saw". That was so in three runs of three, and not with n6's data folder emptied.
In one more run, in which the leader sent entries and no snapshot, n6's log crashed at each start instead.

**Cause, by reading.** A worker keeps the log that it held as a member. A generation that the log begins by itself has the same lineage, so nothing sets that log aside. A follower trusts all that it has sealed, even after it has installed a snapshot. [Bug 5240](bug-5240-a-lost-historys-member-is-elected.md) has the same root.

**Fix.** A worker that becomes a learner first moves any log and seals that it holds to `DATA/before-promotion`. A learner has promised nothing, so that is as safe as an empty disk. Comparing the two logs would keep more, but both histories may have one term at one index.

**What is left.** A machine whose own folder calls it a member changes no role. If `machine replace` is given such a machine again, with its data from the abandoned history, it keeps that. The manual asks for a name that was never used.

**Tests.** `test_a_worker_that_becomes_a_learner_sets_aside_the_log_that_it_once_held`. `test_5241_a_member_that_joins_a_restored_cluster_serves_only_its_history` shows what is left, and is expected to fail.

**Cost.** A learner that was given up copies the log afresh when it is chosen again, and the old copy takes room until somebody deletes it.
