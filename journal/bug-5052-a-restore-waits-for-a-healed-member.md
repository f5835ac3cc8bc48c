# Bug 5052: after a healing, a restore by hand never came up

**Found by** two model-run testers. Five data folders were put back, and the witnesses deleted, as the manual says. Four members waited for word from the fifth, which ran as a worker with the whole log on its disk.

**Cause.** A successor's only note of its role was in `witness/`. It could learn the role again only from a leader, and members in doubt elect none until all five have reported.

**Fix.** Until a leader has answered, a worker takes up a member's role on any sign of it: this cluster's log in its data folder, its roster, or any member's view of the membership. The last covers a successor that was installed again from its first bundle. A role grants no vote, so a wrong guess is safe, and the first leader's answer undoes it. Only a leader's answer ever takes the role away.

| Option | Why not |
|---|---|
| Move the note into the data folder | Replacing a disk would lose it instead |
| Tell people to keep that one file | The note can be worked out again, so it should be |

**Test.** `test_a_successor_without_its_note_takes_up_its_role_though_nobody_leads`.

**Cost.** Such a member starts its log about 5 s after the others.
