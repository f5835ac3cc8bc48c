# Bug 469: recovering a lost folder gives a worker its former address

**Found by** a model-run tester, on real processes.

**How it showed.** A worker was removed, and added again at another address. `recover` into a copy of a member's `cluster.json` listed it at the old one, so it never became ready.

**Cause.** `_machines` in `cli/recover.py` prefers the folder's entry for a name to the log's.

**Fix.** Not yet fixed.

**Test.** `test_469_a_lost_dir_is_recovered_with_a_workers_newest_address`, in `tests/known_bugs/test_upgrades_and_machines.py`, is expected to fail.
