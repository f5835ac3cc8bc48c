# Bug 5002: five replaced members founded a second cluster, and hung the real one

**Found by** a model-run tester, from a caveat in the manual. All five first members were healed away, wiped, and started from their old bundles. They acknowledged a sample that the real log never got. When the real leader then died, four sound members gave a stop 503 for 40 s. Both showed again here before the fix.

**Two causes.**

1. Five empty disks without witnesses are a first start, as far as those five can see.
2. A log's client believes a machine only while more answers list it as a member than do not ([bug 2008](bug-2008-a-drill-at-a-replaced-members-address.md)). It let retired machines vote against present ones. Five against four meant that it believed nobody, and that needed no second cluster.

**Fix.** Retired machines have no say in that count. And a member with an empty disk first asks its folder's workers for their lists of machines. If the newest has a member that the folder lacks, it keeps that list, founds nothing, and tells its peers that entries exist, so one member that knows holds back all five. The list is on disk, so a restart with the workers out of reach changes nothing.

| Option | Why not |
|---|---|
| Found only once every worker has answered | A first start would wait for machines that need not exist yet |
| Have the real cluster call retired addresses | Founding takes under a second, so the call would lose the race |
| Refuse if any worker has a list at all | Five folders that were emptied on purpose may found a cluster beside running workers, whose sightings then stop it |

**What is left.** If none of the five reaches a worker that its folder lists, their input is that of a first start: the same files, and the same silence. That is so after five `machine replace`s too. The manual still says to wipe a replaced machine's folder, or to rotate the keys.

**Tests.** `tests/system/test_after_healing.py`, and `test_replaced_members_that_return_outvote_no_present_one`.

**Cost.** A member with an empty disk starts up to 5 s later if a worker's address is silent, and no later if it answers or refuses.
