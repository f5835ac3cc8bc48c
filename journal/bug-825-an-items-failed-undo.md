# Bug 825: an undo with a label parameter was never tried again after it failed

**Found by** the checker, on random policies. It was in no release.

**Cause.** An item got no turn until its level showed newer samples. But only a vote makes a shard read an undo again, and replicas vote only on the item whose turn it is.

**Fix.** An undo that awaits samples gets a turn, after those that do not.

**Test.** `tests/runbooks/test_items.py::test_an_undo_that_failed_is_tried_again`.

**Cost.** None for kinds without items.
