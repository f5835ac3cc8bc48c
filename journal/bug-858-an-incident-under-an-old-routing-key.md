# Bug 858: an incident stays open when its receiver gets another routing key

**Found by** a model-run tester. It was in no release.

A second tester showed that an Alertmanager whose `where` was narrowed kept firing for four hours.

**Cause.** A resolve went only to the receiver's present setting, and an edit dropped all that an executor remembered.

**First fix.** A page remembered its earlier routing keys. That left Alertmanager, the pager, an unset or retyped receiver and a restarted executor's troubles, and five 503s made it give up.

**Fix.** The gate keeps [whatever may be open](what-receivers-have.md) until its resolve is logged. An old address is tried for a day, or until it has rejected the fifth try or a later one outright, since its key may have been revoked. The cost is in that entry.

**Test.** `tests/executor/test_what_receivers_have.py`, `test_receivers.py` and `test_paging.py`, and `tests/gate/test_receivers.py`.
