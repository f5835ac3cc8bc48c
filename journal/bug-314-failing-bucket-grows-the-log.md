# Bug 314: a failing bucket grew each log process by 20 MB a minute

**Found by** the model-run tester of the operator's tools.

**How it showed.** 130 MB became 339 MB in nine minutes.

**Cause.** Each new connection parsed the S3 service model again, and left it as cyclic garbage, which the log seldom
collects.

**Fix.** All sessions share one loader. Thirty connections took 261 MB before, and take 8 MB now; 600 take 25 MB.

The same tester then saw descriptors pile up. The thread that gives a call its deadline kept the error in a future, which
made a cycle that held the client, and with it any segment being uploaded. It now keeps only the message.

**Tests.** `tests/log/archive/test_failing_bucket.py`.

**Cost.** None.
