# 382. A labelled fact that was stated just before the upgrade is ended under any labels

**Open.** It is what the fix of [339](bug-339-upgrade-strands-labelled-fact.md) left, and that entry has the cause. 0.6.0 does the same with every such fact.

**Test.** `tests/known_bugs/test_pooled_facts.py`, expected to fail.
