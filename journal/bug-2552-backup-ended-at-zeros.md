# Bug 2552: a backup ended at zeroed sectors, and said nothing

**Found by** a model-run tester, on real processes. With 4 KiB of zeros in the middle of a running member's open segment, `galewatch backup` succeeded. `recover` then read the copy up to position 39,723 of 112,437. An open segment that was truncated or deleted was accepted too.

**Cause.** The backup forgave whatever looks like a torn write, as a starting member does. But the member then asks its witness whether those entries had been synced, and the backup did not.

**Fix.** The backup asks the witness too, and refuses a copy that ends before it says. It finds the witness in the folder above `data/`, or in the one that `--cluster` names, and knows it by the identity of the data folder. It reads it before and after the copy, since a new leader may have entries dropped meanwhile.

With no witness, only a record that is cut short is forgiven. Segments are not preallocated, so a write that is under way never shows zeros. A copy with entries that do not follow its snapshot is refused in any case.

Refusing all zeros was the first proposal. It misses truncation, and refuses a sound member that stopped in a power cut.

**Test.** `tests/recovery/test_ends_of_backups.py`. On five real machines, ten backups under load and those of a killed member and of one with unsynced zeros were accepted, and the three damaged ones refused.

**Cost.** Two reads of 8 KiB. The command took 0.75 to 0.98 s before and 0.67 to 1.24 s after, in one run of ten each on a busy host.

**What is left.** Where the witness is not found, as for a copy of a data folder, a log that was cut short cannot be told from a whole one.
