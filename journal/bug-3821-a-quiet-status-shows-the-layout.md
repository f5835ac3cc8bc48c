# Bug 3821: a quiet status shows the layout in a seal

**Found by** the simulator, in an upgrade: two gates' states differed in one case's status, which was absent in one and empty in the other.

**Cause.** MessagePack leaves a field out only if it is the very object that is its default. A shard in the same process hands over that object, and one in another process a copy. A case that is sealed before its next review then has other bytes, so a sound gate could be taken to disagree, and start over.

**Fix.** A decider takes any status that equals the default as the default itself.

**Test.** `tests/gate/server/test_quiet_cases.py`.
