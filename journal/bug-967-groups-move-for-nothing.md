# Bug 967: groups move when traffic begins, though the workers are in balance

Found in the profiles of a run on 15 machines, where zones opened again in turn from the fourth second.

**Cause.** A worker that had been idle reported its groups' loads from a moment's events. The gate weighed that against workers that had not reported yet. Loads were rates,
so a storm in one worker's window would have done the same.

**Fix.** A load is a group's share of the log, over enough entries. Until every group has one, only their number counts.

**Tests.** `test_no_group_moves_because_one_worker_is_first_to_report_its_loads`, and the one after it. The fix had not been run at ten times when it landed.

**Cost.** A hot group is noticed after a minute or so, and later in a very quiet fleet.
