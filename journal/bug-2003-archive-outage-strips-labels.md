# Bug 2003: in an archive's outage, new samples read without labels

**Found by** a model-run tester, on real processes of 0.8.0. A sample that was a second old read 200 with no labels at all five machines.

**Cause.** Its labels were in a segment that only the archive had, and `read_labels` took any failure for no labels. `why`, `/v1/samples` and a target's portrait did the same.

**Fix.** Every batch holds its own labels, so such a read needs no archive. For samples of 0.8.0 the read fails with 503. A target's portrait must work in an outage, so it gives null labels, and `galewatch why` says that they cannot be read.

**Test.** `tests/ingest/test_stored_labels.py`: the seeded test, and `test_a_sample_of_0_8_reads_with_its_labels_or_not_at_all`.

**Cost.** See [the design](labels-in-every-batch.md).
