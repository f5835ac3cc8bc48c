# 382. A labelled fact that was stated just before the upgrade is ended under any labels

**Open.** It is what the fix of [339](bug-339-upgrade-strands-labelled-fact.md) left, and that entry has the cause. 0.6.0 does the same with every such fact.

**Test.** `tests/known_bugs/test_pooled_facts.py`, expected to fail.

**Options, none built.** Letting no labels end such a fact strands every test that began just before an upgrade, which is bug 339. The labels are in the entry's details, but replicas fold packed
columns that lack them, so the variant would have to be restored wherever a frame is read.
