# Bug 2220: members that start before the recovered log is copied discard it

**Found by** a model-run tester, on real processes. **Open.** Under the chart, the Secrets and the recovered log reach a member separately, and its witness volume exists only once its pod does. If the pods start on the new Secrets first, they found an empty log. When the bundles are then copied as the manual says, each member deletes its `recovered/` unread. The cluster waits for "the policy and inventory", with no trouble or page. DIR's token gets 401, and the first token, which was revoked, works again. No evidence is taken. The backup and `DIR/recovered` are intact.

**Cause.** `log/raft/rejoin.py` founds a log under a recovery's lineage, and only the gateway holds back (`gateway/backend/backend.py:171`). `recovery/install.py:55-60` then takes that empty log for the recovered one, since both name the same generation.

**Test.** `tests/known_bugs/test_operators_tools.py`, an expected failure.
