# Bug 226: a power cut could pass for a torn write, and copies could overwrite each other

**Found by** the project itself, whose manual admitted these.

**How it showed.** An entry that was acknowledged in the last 250 ms before a power cut, and then lost by the disk,
looked like a torn write. With its two other holders out of reach it was lost. Separately, two copies of one generation
could upload different bytes under one name.

**Cause.** The witness was synced only four times a second. Archived names held only indexes and positions.

**Fix.** Every write syncs the witness before it is acknowledged. Every archived segment is named for its content, as
those of later generations already were. Markers with plain names still work.

No archive is begun under a mount point that `/etc/fstab` lists and that is not mounted (`tests/log/test_mount_points.py`).

Two parts stay open. For five members on one host, a mount point that fstab does not list is an empty folder like any other, which is a
lawful archive. And backups that all missed a segment leave a hole: the bytes are then nowhere. `cp` fails when that happens, and the
manual says to copy again. Keeping a sealed segment's former name as a link would not end it, since a slow copy can miss two seals.

**Tests.**
`tests/log/test_starting.py::test_an_acknowledged_entry_that_a_power_cut_takes_does_not_pass_for_a_torn_write` and
`tests/log/test_archive.py::test_two_copies_that_upload_one_segment_at_once_do_not_overwrite_each_other`.

**Cost.** Two syncs in a row for each write. In three alternate runs of `experiments/log_rounds` at 225 entries a second
and a load average near 58, the median was 7.0, 7.8 and 6.6 ms before and 8.1, 6.2 and 4.5 ms after, and the cores 0.76
to 0.78 before and 0.83 to 0.99 after.
