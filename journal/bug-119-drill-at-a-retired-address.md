# 119. A restore drill at a replaced machine's address stands the original down for good

Found by a model-run tester of the operator's tools.

**How it showed.** n2 was replaced, and a recovered copy later put a machine at its address. The four that had not been
restarted stood down, and stayed down.

**Cause.** That of [105](bug-105-old-members-miss-a-recovery.md): supervisors asked a retired address for ever, and believed any later generation.

**Fix.** They ask only machines that the log lists. A member that was away during the replacement has an old list, and its word
would take the others down. So supervisors tell one another their lists, the newest counts, and before standing down one waits
until it has heard a majority of the members, or 4 s.

**Test.** `tests/system/test_peers.py`. The tester's script passes.

**Cost.** An old member that reaches no majority stands down 4 s later. It cannot act meanwhile. A member that has an old list,
reaches the copy, and reaches none of its peers for those 4 s still stands down: nothing that it can see tells it otherwise.
