# Bug 5542: three workers revived an abandoned history at a power cut

**Found by** a model-run tester of healing, on real processes. It came with the fix of [bug 5052](bug-5052-a-restore-waits-for-a-healed-member.md).

**How it showed.** n6 to n8 healed n1 to n3, and a segment was sealed. n1 to n5 were restored by hand from older copies. n6 to n8 came back, and became ready workers, so all looked well. The cluster acknowledged events and a hold.
Then the power failed, and the workers were back 15 s before the members. They made themselves members and elected n6, whom n4 and n5 followed. The events and the hold were gone, n1 to n3 said that they had been replaced, and the cluster stopped itself. That was so in two runs of two.
With no sealed segment it did not show, probably because relayed entries had replaced the abandoned ones.

**Cause.** While nobody leads, a worker took any log in its data folder for a sign that it was a member. It did so even after a leader had made it a worker. "A role grants no vote" holds for one machine, but three with one old log are a majority of it.

**Fix.** The log is no sign if the machine's roster lists it as a worker. A successor whose roster has yet to list it as a member still learns its role from any member's view.

| Option | Why not |
|---|---|
| Move the log aside when a leader makes the machine a worker | The log's process is still running then, and one wrong answer would take a copy of the log away |
| Drop that sign | Five successors that are restored from backups have no other |

**What is left.** The roster is written a few seconds after the machine becomes a worker. Until then, and if it never hears the restored cluster, this is [bug 5540](bug-5540-three-later-members-revive-their-history.md).

**Test.** `test_an_old_log_makes_no_member_of_a_machine_that_is_listed_as_a_worker`. On real processes, the scene passed once with the fix, and once without it when only two workers came back. The scene of bug 5052 still passes.

**Cost.** One more read of the roster every 3 s, on a worker that has yet to hear a leader.
