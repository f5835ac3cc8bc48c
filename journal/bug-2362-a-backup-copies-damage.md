# Bug 2362: `backup` succeeds although its copy is damaged

**Found by** a model-run tester.

**How it showed.** One bit was flipped in one member's open segment. 40 s later that member was ready, with no trouble, and `backup` succeeded at position 1,017. The backup reached position 61, and lacked 11 of 12 events, a drain and a hold.
With the bit in a sealed segment, positions 1 to 11,132 were lost. Only `recover` said so.
The open segment failed 2 of 2, and once on 0.8.0. The sealed one failed 1 of 1. It passed with no flipped bit.

**Cause.** `recovery/backup.py` checks no segment, and `entries_in` takes damage for an open segment's end. The running member did not notice it either.

**Fix.** `backup` reads back every segment, seal and chunk of decisions that it has copied, and refuses a copy with damage. An open segment may only end in the middle of a write.

**Test.** `tests/recovery/test_damaged_and_old_backups.py`.

**Cost.** The copy is read once more.
