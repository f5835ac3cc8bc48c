# Bug 2006: copies counted against a sender's limits

**Found by** a model-run tester, on real processes of 0.8.0. With 31 pattern signals, 8,192 short records got 413, which a Collector drops.

**Cause.** A record takes a row for each signal that reads it, and the limit of 250,000 events counted rows. So did `partial_success`.

**Fix.** That limit and the answer count the sender's records. Rows have a limit of a million, which bounds memory and names its cause. If the copies' text would crowd out records, those that do not match go without it, since the original has it.

**Test.** `test_copies_for_further_patterns_do_not_use_up_a_senders_limits` in `tests/ingest/test_stored_labels.py`.

**Cost.** Not timed. One request may now take four times the rows. A default batch still gets 413 if over 122 signals read every record.
