# Bug 856: an edit of a signal pages a reporting target as silent

**Found by** a model-run tester. It was in no release.

**Cause.** After the edit, series are unknown until their next whole run. A need's level told that from a silence, but the level of an item, such as one unit of a host, did not.

**Fix.** An item whose own series still get samples is only unsettled. That pages after a minute, under its own name, and a whole run ends it first.

**Test.** `tests/runbooks/test_own_series.py`, also with an item that does fall silent while its neighbour reports.

**Cost.** One more reading of an item, only while it is unknown.
