# Bug 2093: a faulty host that moved to another team never paged that team

**Found by** a model-run tester, on real processes of 0.8.0.

**Cause.** A page was routed only when its sources or the receivers changed.

**Fix.** A patch has the pages about its targets routed again at the next review, those about events too. An Alertmanager or a webhook may do the routing itself, so for those a page is also raised again once its labels fit none of its targets. A label that is only added raises nothing.

**Test.** `tests/gate/test_shared_pages.py`.

**Cost.** [Each patch reads the standing sources](what-receivers-have.md#cost), if a receiver is set.
