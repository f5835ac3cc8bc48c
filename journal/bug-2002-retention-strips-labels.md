# Bug 2002: retention deleted the labels of kept samples

**Found by** a model-run tester, on real processes of 0.8.0. With an hour's retention, samples that were 55 minutes old read 200 with no labels.

**Cause.** A sample pointed at labels that were stored up to 15 minutes earlier, and their segment expired by its own age.

**Fix.** Every batch holds its own labels. Samples that 0.8.0 stored still point backwards, and now get 410 once their labels have expired. That they expire early is bug 2235.

**Test.** The seeded test in `tests/ingest/test_stored_labels.py` reads every kept event through three readers, while earlier entries expire.

**Cost.** See [the design](labels-in-every-batch.md).
