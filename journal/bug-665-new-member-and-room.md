# Bug 665: a new member never leads, although only it reaches three disks with room

**Found** by the simulator's log seed 117, once rounds had given the seeds other stories. Rounds play no part in it.

**What happened.** Two members were cut off while another was replaced. Then a disk filled, so the leader reached only two with room. The new member
reached the two that had slept, and should have taken over. The log took nothing but stops until the partition healed.

**Cause.** A member sent its holdings only to the members that it knew of. The sleepers did not know the new one, so it never heard that they had room.

**Fix.** Holdings also go to whoever has lately sent theirs.

**Test.** `test_a_new_member_takes_over_with_the_room_of_two_that_have_not_heard_of_it`, which fails without the fix.

**Cost.** One message a second to a replaced member, for as long as it runs on.
