# Bug 2102: `policy test` read an edited query's old answers as the new one's

**Found by** a model-run tester, on real processes.

**How it showed.** After a query changed from percent to a ratio, the test "rebooted" a healthy host, with no doubt. It also ignored a changed `every_s`.

**Cause.** A stored answer named only its signal.

**Fix.** The event that ends each answer has a hash of the query, and how often it was sent. The test leaves out answers to another query, and has a doubt for that, for another `every_s`, and for answers that 0.8.0 stored. Looking up each earlier policy instead would have needed a new route.

**Test.** `tests/replay/test_edited_queries.py`.

**Cost.** Two short labels in each answer.
