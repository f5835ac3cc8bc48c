# 382. A labelled fact that was stated just before the upgrade is ended under any labels

**Found by** the model that fixed [339](bug-339-upgrade-strands-labelled-fact.md), on a quiet cluster with a fact three seconds old.

**Cause.** The hand-over read labels only as far as the last confirmed entry. The new gates folded the rest as pooled, and any labels ended such a fact.

**Fix.** A gate that folds a pooled statement takes its labels from the entry's details. The hand-over itself still folds as 0.6.0 did, so that its result does not depend on the seal
that it began from. A fact whose labels cannot be read now ends only at a statement with no labels, and pages once another series contradicts it.

A first attempt did the same to deploy notices, so a gate and its reopening differed. `tests/simulation/test_restores.py` caught that.

**Tests.** The two on such facts in `tests/formats/state/test_pooled_facts.py`. The one that had any labels end an unread fact is replaced.

**Cost.** An unread fact takes a person. Not timed. A replica that is fed those last entries has no details, so it may vote for an action that the gate then refuses.
