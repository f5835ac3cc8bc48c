# Bug 914: another series' sample gives a silent item `did_not_help`

**Found by** the checker's author, while mirroring the rules of [bug 882](bug-882-others-series.md).

**Cause.** The newest bad sample was sought among the variants of all of an item's premises. Those of an `is: clear` premise may include a series without the label.

**Fix.** Each condition has its own set of variants.

**Test.** `tests/runbooks/test_own_series.py`. **Cost.** None that matters.
