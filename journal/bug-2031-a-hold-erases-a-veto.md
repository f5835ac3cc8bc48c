# Bug 2031: a hold erases another person's veto or hold

**Found by** a model-run tester, on real processes.

**How it showed.** Ada undrained a host, and Bob held it for 10 s. When that expired, the host was drained again.

**Cause.** A target and kind had one record, which the newest order overwrote.

**Fix.** [Each hold and veto has its own](a-record-for-each-persons-word.md).

**Test.** `tests/gate/orders/test_each_persons_word.py`, and `tests/check/test_peoples_words.py` for the checker.

**Cost.** The checkpoint's layout changes, and a host that two people hold needs both their releases. Not timed beside 0.8.0.
