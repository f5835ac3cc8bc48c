# Bug 5242: a take-over shuts out the members that its backup names, and not those in DIR

**Found by** a model-run tester of the operator's tools, on real processes.

**How it showed.** Three members were replaced after the last backup. The cluster was frozen, and recovered from that backup with `--take-over`, onto five new addresses. The three came back, and were not stopped. Both clusters then drained the same host. That was so in two runs of two, and not with a backup from after the replacements.

**Cause, by reading.** `left_behind` in `recovery/rebuild.py` goes only by the salvaged log's members, though DIR names the present ones. The same call decides whether a recovery is a drill by default, so one onto the retired machines' addresses counts as a take-over.

**Fix.** The members in the log and those in DIR both count, since either may be the newer. A take-over calls both sets, and a recovery is a drill by default if it leaves a majority of either behind.

**Test.** `test_5242_a_take_over_shuts_out_the_members_that_dir_names`.

**Cost.** Up to five more addresses are called.
