# Bug 5054, with 3717 and part of 3305: what a replaced member left behind

**Found by** model-run testers of the operator's tools and of the record, and by a reviewer.

| How it showed | Cause | Fix |
|---|---|---|
| A replaced member came back, paged a lost quorum, and its incident stayed open after it was wiped | Its own log hears no leader. The others resolve a machine's incidents only as it leaves, and it had left. | A machine whose roster has retired it raises no trouble, and resolves those that it had |
| Its status did not say why it was not ready, and its gateway still took requests | Only workers could be unlisted, since a new member is listed late | A member is unlisted too once its roster has retired it. It answers 503, takes a stop, and says that it was replaced. |
| `GET /v1/machines` showed four members | It joined two reads, and the healing ended between them | It reads the list again afterwards, and repeats if that has changed |
| A removed machine kept its shards, and a replaced member could put shards on its successor (3717) | Only the gate chose, and a replaced member's gate never reads that it has left | A supervisor ends and refuses another machine's parts if either of the two has left |
| A dead learner barred `machine replace` of another member (3305) | Only healing could give a replacement up | An operator's replacement takes over by the same rule |

For 3717 I first meant to have the gate move the shards. That would not have reached the replaced member, nor a machine that runs the deciders. Ending the parts uses the path that stopping the machine always took.

**Tests.** `tests/system/test_departed_machines.py`. The expected failure of 3717 tested the gate's choice, and gave way to it.

**Cost.** The list of machines takes one more barrier. An executor reads the roster once a second, and so does a supervisor that runs another machine's parts.

**What is left of 3305.** The chart's workers are never promoted, and nothing checks a worker's disk. One that cannot take the log's newest part now gives way. One that fills later is a member with a full disk, which pages.
By reading, a successor needs what any member does, such as the archive's mount and the inventory's kubeconfig. Without them it still votes, keeps its segments and pages. The manual now says to provide them.
