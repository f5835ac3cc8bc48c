# 235. Three fast clocks blind the agent, a stop can wait for room, and with the gates down a patch stopped evidence

The manual admitted them. **The third is fixed.**

**Cause.** A frame's numbers may miss a patch for only 5 s, and only a gate can say what a patch did.

**Fix.** A gateway that has waited for the gates in vain puts every event's names into the frame, and the leader then sets no limit on its age. The gate already reads names at the frame's position.

**Tests.** `test_with_no_gate_an_alias_is_refused_at_once_and_events_go_by_their_names`, and the seeded `test_events_that_are_spelt_out_count_by_their_names_however_old_their_index`.

**Cost.** A gateway's first such request waits 2.5 s. Such frames are larger and slower to make, which was not timed. Remote write, OTLP and alerts still need a gate after a patch, for its aliases.

**Open.** These options were reasoned through, and none was built. Both bugs are in `tests/known_bugs/test_log.py`.

| bug | option | why not |
|---|---|---|
| Clocks | Let log time come back faster | It may not fall. At under 90% of real time, the 2 s of freshness and the 13 s of a slot stretch with it |
| Clocks | Refuse a leap while two clocks agree with log time | Two slow clocks, once alone with a third for long enough, would then hold it back for good. That needs fewer faults than the bug |
| Room | A larger reserve | It would have to hold 64 MiB in flight and an entry of 128 MiB, on every disk, and ZFS keeps none |
| Room | Drop what is ahead of the stop | A leader may not take back entries, and its successor has them too. `stop --local` halts each machine meanwhile |

**An attempt at room, which failed.** A member may forget what it never synced, as a crash does. On the log's test stage, each member whose reserve was spent was restarted, for up to eight rounds, with an entry of twice
the reserve in flight. With all five disks full, the stop was stored in the first round. With three full it never was, in any of four placings: a member with room has the entry, wins the election, and sends it again.
That is the bug's own case, so it was not kept.

**What cannot be fixed.** Where the file system keeps no reserve, three disks that take no byte leave two, and an acknowledged stop needs three. The senders get 503, `disk_full` pages, and no claim commits either, so no action starts.
Where it keeps one, a reserve as large as all that may be in flight would be a fix, at about 200 MiB of each disk. So that part is a cost that was declined, and is not impossible.

Log time may never fall, so after three clocks were ahead by E it is wrong for at least E, whatever the rate. Nor can the leader hurry safely: with two members down, one clock that has turned slow looks the same
as clocks that were fast and have been put right, and a log that then stood still would blind the agent through one fault. Dating evidence by a second time that may fall is not ruled out, and was not tried. A person is paged meanwhile.
