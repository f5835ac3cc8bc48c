# Bug 122: a gate that started from a seal disagreed with one that kept running

**Found by** the model-run tester of the evidence. Restarted gates lifted a veto at another entry, and outvoted the rest.

**Cause.** An expiry or a reset changes many series, and then reported them one by one. The partition takes a census at each report. A kept census
had heard only of those so far, while a new one read them all, and which are kept is in no seal.

**Fix.** The censuses hear of all the changed series before the partition hears of any.

**Test.** `test_a_kept_census_equals_a_new_one_while_many_series_change_at_once`. **Cost:** not timed.
