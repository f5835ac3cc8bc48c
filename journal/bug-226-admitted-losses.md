# Bug 226: a power cut could pass for a torn write, and copies could overwrite each other

**Found by** the project itself, whose manual admitted these.

**How it showed.** An entry that was acknowledged in the last 250 ms before a power cut, and then lost by the disk,
looked like a torn write. With its two other holders out of reach it was lost. Separately, two copies of one generation
could upload different bytes under one name.

**Cause.** The witness was synced only four times a second. Archived names held only indexes and positions.

**Fix.** Every write syncs the witness before it is acknowledged. Every archived segment is named for its content, as
those of later generations already were. Markers with plain names still work.

No archive is begun under a mount point that `/etc/fstab` lists and that is not mounted (`tests/log/archive/test_mount_points.py`).

**Backups.** Sealing renames a file that `cp` has listed, so a copy could lack entries that were acknowledged before it began.
The manual's backup is now `galewatch backup`. It opens the snapshot and the open segments together, tries again if the
snapshot changed meanwhile, and then lists sealed segments until nothing is new. The result appears only when it is whole.
`tests/recovery/test_backup.py` seals and archives between its steps, and all 8 seeds fail with a plain copy in its place.
At a load average of 73, one run each, it took 1.4 s for 372 KB and 2.8 s for 1.1 GB. `cp` and `sync` took 0.03 and 1.6 s.

Neither a hard link for the former name nor one name for life would do, and neither was built. A slow `cp` still reads a snapshot that is
newer than its listing, and still misses a segment that is archived meanwhile. Links would also double what it copies.

**A bare mount point that fstab does not list.** For five members on one host, every system call answers as for a folder that is meant as the archive,
and that must work. So it cannot be refused, and the fix is to make the mistake lose nothing. It loses data when the folder is on the root's file system and the data on a volume that outlives it.
There, 0.8.0's members kept their segments while over a quarter of their disk was free. A model-run tester filled the disks to 80%, replaced the root, and lost acknowledged evidence with no page.
Now no segment leaves for such a folder, no move to it ends, and `archive_failing` pages (`tests/log/archive/test_mount_points.py`). The cost is that an ignored page ends in a full disk, which refuses events and loses none.
Someone who means that folder puts a file `on-root` into it. A setting would not do, since it would still hold when a mount is missing. The check is one `stat` a round, and was not timed.

Keeping segments also when the archive shares the data's file system was proposed, and rejected. Such an archive lasts exactly as long as the data, and the rule would turn archiving off
for every cluster on one disk. A disk that is mounted over it hides the segments and pages `archive_failing`, and they are still beneath it.

A plain `cp` of a running member can still miss a segment. It fails when that happens, and the manual says to use `backup`.

**Why `cp` has none.** It lists names at one time and reads them at any later time, and a member cannot see that it is running. With an archive, a listed segment must be allowed to leave the disk in between,
or the disk fills. So no layout makes every such copy whole. Without an archive, names that never change, and a start that ignored a snapshot newer than its segments, would do. That changes the log's format, and was not built.

**Tests.**
`tests/log/test_starting.py::test_an_acknowledged_entry_that_a_power_cut_takes_does_not_pass_for_a_torn_write` and
`tests/log/archive/test_archive.py::test_two_copies_that_upload_one_segment_at_once_do_not_overwrite_each_other`.

**Cost.** Two syncs in a row for each write. In three alternate runs of `experiments/log_rounds` at 225 entries a second
and a load average near 58, the median was 7.0, 7.8 and 6.6 ms before and 8.1, 6.2 and 4.5 ms after, and the cores 0.76
to 0.78 before and 0.83 to 0.99 after.
