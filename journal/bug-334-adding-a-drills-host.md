# 334. `machine add` at an address where a restore drill still runs stands production down

Found by a model-run tester who tried the fix of [105](bug-105-old-members-miss-a-recovery.md), which brought it in.

**Cause.** Members asked every listed machine at once, and the copy answered at the newcomer's address.

**Fix.** A machine that was added is `unmet` until it has answered as this cluster's, and until then no supervisor asks it. Comparing names would not do: a drill may keep them, and a recovery may change them.

**Test.** `tests/system/test_peers.py::test_a_machine_that_was_added_counts_only_once_it_has_answered_as_this_clusters`. The script passes, and so does 105's.

**Cost.** A recovery onto only machines that never ran is not noticed. One call a second to each such machine.
