# 337. While gates hang, a modest sender's facts get 503

Found by a model-run tester who tried the fix of [188](bug-188-floods-of-facts.md), which brought it in. With 600 facts a second, six requests were stored and the rest refused.

**Cause.** The gateway took silent gates for gates that its facts had kept busy, and paused for them again and again.

**Fix.** It waits for the gates no longer than the statements that it stored can explain, at half a millisecond each.

**Test.** `tests/gateway/intake/test_shares.py::test_gates_that_hang_keep_no_modest_senders_facts_out`. The script passes.

**Cost.** None measured. A body of 10,000 facts or more still needs gates that answer.
