# 216. Recovering a lost DIR drops the machines that were added

Found by a model-run tester of the operator's tools, who followed the manual and lost n6 with no warning.

**Cause.** `recover` took the folder's list, and a machine's copy of it is not rewritten when a machine is added.

**Fix.** `recovery/logged.py` reads the list from the newest seal and the records after it. That list counts unless the folder is DIR itself, which
may be newer than a backup. The report names any logged machine that is left out.

**Test.** `tests/system/test_recovering_whole.py`. The script passes.

**Cost.** It reads one snapshot twice. At a load of 68, three runs each, `recover` took 1.2 to 1.3 s on a 0.4 MB backup (0.6.0: 0.9 to 1.1) and 1.1 to
1.4 s on a 2.4 MB one (1.1). A larger one was not timed.
