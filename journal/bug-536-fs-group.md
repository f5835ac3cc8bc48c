# Bug 536: Kubernetes's `fsGroup` put intact disks in doubt

**Found by** a model-run tester, after gardener/etcd-druid 1207. With one member away and two restarted, four whole machines had no quorum.

**Cause.** The witness knew the `identity` file by inode and change time. `chgrp -R` and `chmod -R` change that time.

| option | why not |
|---|---|
| Inode and birth time, or modification time | `cp -a` over the live folder keeps all three. With the witness restored too, a rollback that is caught today would pass |
| Forgive a new change time if the mode or group changed | The second mount changes neither |
| Forgive it if the witness is untouched | On Kubernetes the witness is on a volume too |
| Rename a marker at each write | A change of the folder in every sync |
| **Room allocated past the file's end** | Kept. `chmod` leaves it, no copy has it, and writing over the file truncates it away |

**Fix.** The file is the same if its inode and change time are, as before, or if its inode and modification time are and it still has that room and one link.
Where `fallocate` cannot do that, nothing changes. The checks of term, vote and last entry are as they were.

One restore that used to be caught now passes: a tool that rewrites `identity` in place without truncating it, sets its time back, and restores the witness too. The manual forbids the last.

**Test.** `tests/log/test_brands.py`, on a real file system, with seven ways to put a folder back.

**Cost.** 320 KiB on each member's disk.
