# Bug 2022: a token in a query's warning

**Found by** a model-run tester. A warning that repeated Prometheus's URL put its token in the log and a page.

**Cause.** Queries redacted only answers other than 200. Probes redacted, but after cutting the text, which could leave half a secret.

**Fix.** Queries, probes and `policy test` all read answers through `read_answer`, which redacts and then cuts.

**Test.** `tests/gateway/test_query_turns.py`.

**Cost.** None for a whole answer. Not timed.
