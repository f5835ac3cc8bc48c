# Bug 125: a burst was archived before a seal covered it

**Found by** the model-run tester of suspected losses.

**How it showed.** After a burst and a power cut, three whole members could not start their gates while the archive was
down.

**Cause.** Members kept a number of segments, wherever the gates' seal was.

**Fix.** A segment stays until the two newest seals have passed it, unless the disk is full.

**Tests.** `tests/log/archive/test_archive_moves.py::test_segments_stay_on_disk_until_two_seals_have_passed_them`. The case can
no longer be staged: it waits for a segment to go before a seal comes.

**Cost.** Members keep about 20 s more of a burst, and everything while no seal is made. That was not measured.

**The case `burst_is_archived_before_a_seal`** ends with "a seal always came first". It cuts the power only if no seal has come by the time that three members have archived past the last one, or within 15 s of the burst.
The fix forbids the first, and a seal came within the 15 s in all four of its tries. The test above stands in for it: it holds the seals back, writes 200 entries, and requires that no segment past the older seal has left the disk.
