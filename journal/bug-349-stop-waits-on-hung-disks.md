# Bug 349: with no majority of disks writing, a stop waited 35 s for its 503

**Found by** the model-run tester of the log. The fix of bug 116 brought it in.

**How it showed.** Three followers' disks hung while a 12 MB request was in flight. Every write then waited 4 s for each
uncommitted MiB.

**Cause.** The leader allowed time for sending all that was uncommitted, though its followers reported stuck disks.

**Fix.** It allows none while too few disks write to make a majority.

**Test.** `test_a_large_entry_earns_no_patience_while_no_majority_of_disks_writes`. In the tester's script both stops get
503 after 2.3 s, as the tester saw on 0.6.0 (load 67).

**Cost.** A large write that keeps a majority of the disks busy for over 2 s, and four times as long as their last write, gets
503 and may still commit. The healthy path was not timed.
