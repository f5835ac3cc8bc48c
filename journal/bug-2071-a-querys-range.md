# Bug 2071: a query's range blamed the hotfix

**Found by** a model-run tester. Under `rate(...[5m])`, a hotfix that failed no request was rolled back to the failing version.

**Cause.** A sample counted against whichever version ran at its date, whatever it was worked out from.

**Fix.** `evidence/deploys/look_back.py` dates a run's errors at the start of the query's range, or at the series' last healthy sample, or at a named pod's first, whichever is latest. A verdict calls a version unclear if its failure may be an earlier one's. A rising value was rejected as proof of new errors, since a ratio also rises when traffic falls.

**Test.** `tests/runbooks/test_query_evidence.py`.

**Cost.** A deploy in place whose very first reading is bad pages, and is rolled back a whole range later. New pods, and errors after a healthy reading, are not delayed. CPU was not timed.

`rate_s` had the same fault: see [bug 2250](bug-2250-a-rate-blames-the-hotfix.md).
