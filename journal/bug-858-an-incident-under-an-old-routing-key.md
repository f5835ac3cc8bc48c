# Bug 858: an incident stays open when its receiver gets another routing key

**Found by** a model-run tester. It was in no release.

**Cause.** A resolve went only to the receiver's present setting.

**Fix.** A page remembers the earlier settings under which it stood, in the gate's state, and its resolve goes to those too. Resolving at the change would have been simpler, but two keys of one service share an incident, which would then close while its cause stands. An old key gets five tries, since it may have been revoked.

**Test.** `tests/executor/test_receivers.py`, `tests/executor/test_paging.py` and `tests/gate/test_receivers.py`.

**Cost.** Up to 16 settings on a page. For a machine's own troubles they are kept in memory, so a restart of its executor forgets them. A receiver that is unset, or given another type, is still sent nothing more.
