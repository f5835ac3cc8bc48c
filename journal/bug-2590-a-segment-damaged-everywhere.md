# Bug 2590: a segment that was damaged on every member, in different places, could not be read

**Found by** a model-run tester, on real processes. With 4 KiB zeroed at a different place in each member's copy of one sealed segment, all five discarded it and paged `history_lost`. Every record was whole on some member. `recover` also used only whole files, and ended the log at the first damage in an open segment without a word about it.

**Cause.** The unit of repair was the file.

**Fix.** All copies have the same bytes at the same offsets. `segment.mend` takes each record from a copy in which it is whole, or else from the sectors on which most copies agree, makes the footer anew, and checks the result like any copy.

A member that has discarded a segment, and is in touch with nobody who offers it, asks each peer for its damaged copy (`log/raft/segment_repair.py`). No message is new. The copy comes under a name that is no segment's, which a fetcher of 0.8.0 takes for "none to give". A try that fails changes nothing, and is repeated after 10 s, and then ever more rarely, up to every ten minutes.

`recover` mends sealed segments in the same way. It also reads past damage in an open segment, but members' open ends may be of different leaders. So it joins two entries only if one copy has both or they are of one term. Where damage ends the log, it says so.

**Failed attempt.** Whole records alone did not mend an open segment on real machines, where one batch of 3 MB held all five faults. Hence the vote by sectors there too.

**Test.** `tests/log/test_mending.py` and `tests/recovery/test_mending.py`. On five real machines the segment was read again 5.7 s after the damage, and was the same bytes on all five. Without the fix it was not within 30 s. With two members on 0.8.0 it took 3.7 s, and those two fetched the mended copy. Each is one run on a busy host.

**Cost.** Nothing while some copy is sound. A try moves up to four segments to each member, which holds about eight in memory for that moment.

**What is left.** Members of 0.8.0 give no damaged copy. A read error ends a copy at that piece. A running cluster does not piece its open segments together: that takes `recover`.
