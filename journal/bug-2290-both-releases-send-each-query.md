# Bug 2290: in mid-upgrade both releases sent each query

**Found by** a model-run tester. With a leader of 0.8.0 and three upgraded members, each scrape was stored twice, and two bad scrapes drained a host.

**Cause.** The old leader needs no gate to go on asking. Its samples are dated by the query and the new ones by the scrape, so both counted.

**Fix.** Once a signal has had a whole answer from an upgraded member, the fold ignores its samples that have no span, and the ends of their answers. Ignoring them always would lose the log's earlier answers, and moving the lead would last only until the next election.

**Test.** `tests/runbooks/test_query_evidence.py`.

**Cost.** One more comparison for each sample. It was not timed.
