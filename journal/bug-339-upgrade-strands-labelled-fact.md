# Bug 339: a labelled plain fact from 0.6.0 could not be ended after the upgrade

**Found by** the model-run tester of the gateway. The host stayed "under test" though its sender said 0 under the same labels. The fix of bug 161 brought it.

**Cause.** 0.6.0 pooled a series' plain events under the variant `PLAIN`. The same labels now have a variant of their own, which began a second fact.

**Fix.** A fact with no labels now has the variant `BARE`, so `PLAIN` means that an earlier release stored it. That holds in a seal, in the entries after it and
in those that were never confirmed, which a mark on the seal would miss. The hand-over reads from the log the labels under which each pooled fact that holds
was stated (`galewatch_compat/from_0_6/pooled_facts.py`), and each of those label sets takes its share as it speaks.

The first attempt gave the pooled fact to whichever plain labels spoke first. Then the end of a disk test ended a memory test, as in 0.6.0. That remains only where
the labels are not read: beyond 2,000 entries, for an entry that the log no longer has, or one that 0.6.0's gates had not confirmed (bug 382, open: a run on a quiet cluster showed it, with a fact three seconds old). A statement with no labels also ends a pooled fact.

**Tests.** `tests/formats/state/test_pooled_facts.py`, and the two on plain facts in `tests/evidence/facts/test_fact_successors.py`. `upgrade_strands_labelled_fact` passes.

**Cost.** Up to 2,000 reads of the log at a hand-over. A frame with a fact has a column of variants. Not timed.
