# Bug 1162: `recover` vouched for entries that never committed

**Found by** [a chaos run](tests/audit-0.8.0.md). A leader and a follower were cut off, and the other three acknowledged a batch and were lost. `recover` said that only what came after its log's end might be lost, but the batch's position held a tick of the old leader's.

**Cause.** A disk does not record how far its log is committed, and the report took the end for that.

**Fix.** `Salvage.committed` is the last entry that is in a sealed segment, or that the gates' marks or seals show them to have read. "May be lost" and the stop's cause name its position. Later entries are still kept, since most were acknowledged. Marks that reach their own entry came from a later leader's side, and count for nothing.

**What is left, by reading.** A mark does not name its entry's term. A deposed leader that wakes, syncs several queued writes and then two marks from its successor's side, and is cut off before it hears of that successor, could still overstate by those writes. That was not seen.

**The checker changed.** After a lost majority, `chaos` requires every batch up to the certain position, or the head before the fault if that is higher. It used to require all up to the log's end, which no recovery can give. Its other disasters are judged as before.

**Test.** `tests/recovery/test_report.py`.

**Cost.** On a cluster that decides nothing, the certain position can be a seal, about 30 s, before the end.
