# Bug 5050: healing jammed on a worker that had moved, and then healed no other zone

**Found by** three model-run testers. A worker was removed and added again at a new address. When its member died it never caught up, a second dead member was not replaced either, and a third death stopped the cluster. A retired member's name at a new address did the same.

**Two causes.**

1. There were three rules for where a machine is. The one for workers let the log retire a folder's address. The log's own, and the one for members, always believed the folder.
2. A replacement gave way only if its learner was silent. This one could be heard.

**Fix.** `roster.locate` is now the only rule, for every role: a folder's address counts until the log has had that address and retired it. A proxy's address never was in the log, so it still wins. The log's process and its clients look again as the roster changes.

A learner now counts as absent unless it gets nearer to holding what had committed when it was first heard. That covers a wrong address, a disk that is too small and a link that passes only small messages alike. The healer then turns to whichever worker it tried longest ago, in any zone with a lost member.

**The same mistake elsewhere.** A new leader compares the folder's addresses with the log's, to see whether it is a copy. With three moved workers promoted, it would have stopped all actions and logged their old addresses. It now leaves retired entries out. And a plain copy of a healed cluster listed a successor twice, the second time as a worker. That lead was true, and has a test.

| Option | Why not |
|---|---|
| Always believe the log | Proxies and copies need the folder |
| Refuse a name that was used before | The manual moves a worker in just that way |
| Give a replacement a deadline | Copying a month's log takes hours, and is progress |
| After giving way, take the first listed worker again | Two bad workers in one zone would keep another zone waiting for ever |

**Tests.** The simulator's scope `succession`, `tests/system/test_after_healing.py` on seeded moves and names, `tests/log/test_newcomers.py` and `tests/gateway/test_healing.py`.

**Cost.** The log's process reads the roster file once a second.
