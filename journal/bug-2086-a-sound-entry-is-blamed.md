# Bug 2086: a failed read or a killed part was blamed on an entry

**Found by** a model-run review, with an injected error. No real request is known to raise one.

**How it showed.** A read that raised in a dealer or a shard ended that process. The gate then suspected whichever entries were under way. Two such falls on each of two members could set a sound entry aside, and stop all actions.

**Cause.** A part answered only `Unavailable` and `OSError`. And a part's death counted like an error of the fold, which needs one repeat. After a restart even the first counted as that repeat, if the last process had read the entry.

**Fix.** A read's error is its answer. `Suspects` now holds the one rule: a failure must repeat on that entry alone, within one epoch, and a death must repeat twice, as for a gate of one process.
Folding the entry clears the count. Before the last try the gate lets its seals be written, since that may be what runs out of memory.

Blaming only a part that was folding when it died was not built. The kernel may kill another part than the one that grew, and a deadly entry would then never be set aside.
So three kills in a row during one entry, on each of two members, still set it aside: nothing tells them from the entry's own doing.

**Tests.** `tests/gate/server/test_failed_reads.py` and `test_suspects.py`.

**Cost.** An entry that really kills a part takes one more start of the gate to be set aside. It was not timed by itself.
