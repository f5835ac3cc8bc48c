# Bug 469: recovering a lost folder gives a worker its former address

**Found by** a model-run tester, on real processes.

**How it showed.** A worker was removed, and added again at another address. `recover` into a copy of a member's `cluster.json` listed it at the old one, so it never became ready.

**Cause.** `_machines` in `cli/recover.py` preferred the folder's entry for a name to the log's.

**Fix.** The log's entry counts, for a log member too, unless the copy is of a later generation than the log: then a recovery wrote it since.

**Test.** `test_a_lost_dir_is_recovered_with_a_workers_newest_address`, in `tests/system/test_recovering_whole.py`. The tester's script passes.

**Cost.** A machine that moved after the backup was made, in the same generation, is listed where the backup has it. The report shows that, and `--node` overrides it. No more is read.
