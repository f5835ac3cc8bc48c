# Bug 465: one new series in 8,191 paid the debt of a silent one with other labels

**Found by** a model-run review, in process, and then shown on real programs over OTLP.

**How it showed.** A faulty disk's series ended. A new disk of that host read healthy, and the host was undrained. A fact could be ended in the same way.

**Cause.** A successor was known by its family, which is a hash of 13 bits.

**Fix.** Each labelled sample also carries a `kinship`, 16 more bits of that hash, and rows and facts keep it. Two series are kin only if both agree, which leaves one in 500 million.
The variant itself has no bits to spare: its other hashes must stay those that earlier releases stored.

**Tests.** `tests/evidence/test_kinship.py`, through remote write and JSON Lines, for samples and for facts.

**Cost.** A further column in frames and in the replicas' feed: a scraped sample's frame takes 10.1 bytes, where it took 8.1. A row is no larger.
Decoding and folding 20,000 scraped samples took 632 and 709 ns of CPU each, against 662 and 702, at a load of 45. A labelled plain event is hashed once more: 2.3 and 3.7 µs, against 1.9 and 2.9.
A series that was last heard before the upgrade has no kinship, and goes by the 13 bits until it is heard again.
