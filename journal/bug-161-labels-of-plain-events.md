# Bug 161: labels on plain events did not tell series apart

**Found by** the model-run tester of clients. Three healthy disks undrained a host whose fourth was bad, and one bad sample of each of three drained another.

**Cause.** JSON Lines had one variant, whatever their labels.

**Fix.** The gateway hashes the labels of a declared signal's event into its variant, as on the other routes. Events that 0.6.0 stored keep their one
variant, and at the upgrade a row of it that was firing goes to the next variant to report.

A sender with a label for each request used to fire, and now pages `crowded` after six bad samples over 30 s. Merging variants that are seen only once
would let it fire, but for three samples it looks the same as one scrape of three disks.

**Tests.** The three on plain events in `tests/evidence/test_debts.py`. `event_labels_mix_series` passes.

**Cost.** A hash in Python for each labelled event, and none for others. Not timed. A sender with such a label must move it to `text`.
