# Bug 314: a failing bucket grew each log process by 20 MB a minute

**Found by** the model-run tester of the operator's tools.

**How it showed.** 130 MB became 339 MB in nine minutes.

**Cause.** Each new connection parsed the S3 service model again, and left it as cyclic garbage, which the log seldom
collects.

**Fix.** All sessions share one loader. Thirty connections took 261 MB before, and take 8 MB now; 600 take 25 MB.

**Tests.** `tests/log/test_failing_bucket.py`.

**Cost.** None.
