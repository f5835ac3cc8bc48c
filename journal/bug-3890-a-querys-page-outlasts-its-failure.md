# Bug 3890: a query's page outlasts its failure

**Found by** [a model-run tester](tests/the-outside-cases.md), whose setup set `prometheus` late.

**How it shows.** `query SIGNAL` stands for up to an hour after the query works again.

**Cause.** The gateway raises it with a `Warn`, which ends only by its time.

**Open.** `test_3890_a_querys_page_ends_once_the_query_works_again` shows it at the gate. A fix in the gateway would need that test to send what the gateway then does.
