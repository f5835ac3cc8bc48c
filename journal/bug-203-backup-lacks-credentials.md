# 203. The documented backup lacks the settings' credentials

Found by a model-run tester of the operator's tools. A cluster that was recovered onto new machines could neither page nor settle, and `recover` said nothing.

**Cause.** `settings set` put a URL's credentials only into each machine's `secrets/`, which is in neither DIR nor DATA. And an attempt under a former
setting needed that setting's own file, even after the same address had been set again.

**Fix.** The command also writes the file into DIR. The documented backup includes `secrets/`, which covers settings made through the API. `recover` works out which files the
recovered settings need, gathers them from backups and from the folders around the disks, and names those that it cannot find.

**Test.** `tests/system/test_recovering_whole.py`.

**Cost.** DIR holds the credentials, as it does those given to `init`. For the time, see [216](bug-216-recovery-drops-added-machines.md).
