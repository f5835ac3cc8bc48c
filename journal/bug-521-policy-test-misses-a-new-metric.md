# Bug 521: `policy test` was blind to a metric that only the candidate reads

**Found by** a model-run tester who used the product as an SRE would. The test foretold no drain, and the policy drained 10 of 10 hosts.

**Cause.** The test replayed the gate, but not the gateway, which finds a series' signal, subject and variant under the policy in force. An undeclared metric had only its plain `host` label read, and all its disks were one series.

**Fix.** `backtest/reread.py` reads every row that kept its labels again, with the gateway's own reader. Gateways now store what else that needs, in spare bits of a column (`ingest/provenance.py`):
whether an OTLP metric is a running total, which labels were the point's, its scope, and whether the sender evaluates rules. Rows that were placed follow their metric to a new signal.
They have lost their labels, so if the candidate would read those otherwise, the test says so, and never that both policies act alike.

**Test.** `tests/replay/test_rereading.py` compares each forecast with a replay of the same requests stored under the candidate.

**Cost.** Each row that is read again runs through Python, at about the cost of a series' first sample. Not timed. A delta counter's gaps are not stored while it is undeclared, so the replay reads no zero for them.
