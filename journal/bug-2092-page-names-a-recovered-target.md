# Bug 2092: a page named only the host that had recovered

**Found by** a model-run tester, on real processes of 0.8.0.

**Cause.** A page kept only the words of its newest source, and kept them after that source had left.

**Fix.** The gate keeps what each source says. When one leaves, its news goes, and the page is reworded from those that remain. If nobody was told of any of those, it is raised again within a minute, since PagerDuty and Slack never see a rewording. A source that 0.8.0 left standing has no words, so it gets a plain sentence with its target.

**Test.** `tests/gate/test_shared_pages.py`.

**Cost.** A row for each source, and [some time](what-receivers-have.md#cost).
