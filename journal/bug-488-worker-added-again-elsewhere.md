# Bug 488: a worker that was added again elsewhere is dialled at its old address

**Found by** a model-run tester, on real processes.

**How it showed.** A worker from `init` was removed, and added again at another address. It voted and served, but the overview said that its gateway did not answer. The cluster was then recovered onto it and four new machines. The old members came back, did not stand down, and both clusters drained one host. With a new name for the worker, they stood down.

**Cause.** `Site.locate` prefers the folder's address for a name to the log's. So the members never meet the worker, and do not ask it about a recovery. `machine replace` refuses a name that has had another address, and `machine add` does not.

**Fix.** `roster.json` remembers which of the folder's entries the log has listed and then dropped. `roster.locate` passes over such an entry for a worker, as if the machine had been given a new bundle. Links that were made to the old address are made again, and an answer there does not count as meeting the moved worker.

**Why other clusters are safe.** An entry that the log never listed always wins, so a copy's or a proxy's addresses do. A copy's list counts only once it has that machine at its own address. `recover` sets the old list aside.

**Rejected.** Letting the log win for every worker: a copy would dial the original's workers until its new generation is listed. Refusing the name in `machine add`: that takes away a supported step, and leaves the HTTP route open.

**A machine that starts empty** from an old bundle never saw the old entry listed. So rosters keep the last 256 retired entries, and a machine asks the members for theirs at its first list, and for as long as its folder and the log disagree about a worker.

**Left.** If a worker is removed and added within about a second, a peer's replicas may keep the old address until their next assignment.

**Test.** `tests/system/test_moved_workers.py`. The tester's script passes.

**Cost.** `roster.json` is read before each write, and at each dial of a worker whose address differs between the folder and the log. Such a worker is met one second later. Finding its address took 21 µs of CPU in place of 1 with 6 machines, and 208 in place of 13 with 500, at a load average of 58.
