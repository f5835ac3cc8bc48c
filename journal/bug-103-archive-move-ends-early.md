# Bug 103: a move of the archive was called finished when it was not

**Found by** the model-run testers of storage and of suspected losses.

**How it showed.** Status let the old archive go, and deleting it lost evidence: just after the setting, after a change
of leader, after a restore, and over a cut file.

**Cause.** `gathered` meant that the leader had seen a file for each of its own markers. It relied on an earlier step,
which a follower skips, for its local segments. Other members may know a segment by another name. Status read only the
ledger, which hears of a setting up to a second late.

**Fix.** Gathering is a task of its own with one rule: every segment sealed before the change is checked byte for byte
and read back from the new archive, under each name that a former archive has for it. It logs its progress for the next
leader. Until it ends, reads try the former archives first, and any read goes on past a damaged copy. `archive_moving`
is also true while the gate's setting differs from the log's, or either is unknown. An archive is `created` only once a
majority is seen to share it, so a mount that is missing at the leader alone does no harm.

Having each member confirm its own markers was the other way. It reads the archive five times, and cannot end while a
member is down.

The first version took a former archive's error for "no such name", as a model-run tester read in the code. An error now
counts as "maybe", except at an archive that an earlier move has drained, which the ledger also keeps.

**Tests.** `tests/log/archive/test_archive_moves.py` runs real archivers beside staged members, with 24 seeds of restores, cut
copies and changes of leader, and checks every member's markers at the moment that `gathered` is proposed.
`tests/gateway/test_status.py` has the status. The five cases pass.

**Cost.** A move reads each segment from both archives. From the setting to the end of moving 13 segments between
folders took 2.2, 5.5 and 4.2 s, against 0.6.0's 1.7, 2.0 and 2.6 s, at load averages of 70 to 97. A large archive was
not timed. The ledger's `Archives` and its entries have one more field, with a default.
