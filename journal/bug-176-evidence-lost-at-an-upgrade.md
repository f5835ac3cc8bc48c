# Bug 176: an upgrade from 0.4.0 or 0.5.0 changed what the evidence meant

**Found by** the model-run tester of the operator's tools.

**How it showed.** After the upgrade a host under test was drained, a retracted fact held a drain back, a person's revert was
rolled back, and a rollback went to a version that had never run.

**Cause.** The conversion read only the old snapshot. That merges a fact's labelled series and does not say whether a version
reported. 0.4.0's also has just two notices of a service, and no earlier value of a fact.

**The fix.** The log has all of it. `galewatch_compat/from_0_5/recall.py` reads its newest 20 million events, and the entries of the facts that
hold. A version of which those do not tell is unknown, and pages.

| Option | Why not |
|---|---|
| Read the whole log | Its length has no bound, and nobody decides meanwhile |
| Let only a holding value take over a merged fact | A fact with one series would then hold for ever |
| Take every doubtful version for one that never ran | It would skip good ones |

**On a longer log** the old state cannot tell, so the action is held back and a person is paged. That goes for a fact that was retracted under 0.4.0, for a look-alike that is not scraped and may hide a second
labelled series, and for a deploy under 0.4.0 that may revert one from before those events.

**Tests.** `tests/formats/state/test_recall.py`. The four cases pass.

**Cost.** Up to 20 million events are read during the hand-over, if any fact holds or any version is in doubt. That was not timed at
full size.
