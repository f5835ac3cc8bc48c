# Bug 238: the documents promised less than the brief, and contradicted one another

**Found by** a model-run reading of the manual: 36 weaker promises and 18 contradictions.

**Cause.** Each limit was written down where it was met, and P5 was worded to fit what the checker then checked.

**The weaker promises.** P5 now promises that a needed action commits within 15 s, and the checker holds runs to that ([237](bug-237-lenient-checks.md)).
The others are among [the admitted failures](admitted-failures.md), where each has a verdict. Those that are open are bugs of their own.

| contradiction | now |
|---|---|
| 20,000 or 40,000 keys | 40,000 |
| Every request takes a key, but evidence takes none | Evidence is numbered instead |
| A refusal uses up a key, but not an action's | It binds that very request, on every route |
| 15 s, but floods delay decisions by 40 s | The system was fixed ([188](bug-188-floods-of-facts.md)) |
| No vote on a partial view, but a lone worker votes | The system was fixed ([233](bug-233-votes-on-a-partial-view.md)) |
| Memory never grows with the log, but did | That is said of beliefs. [A soak](flat-memory.md#earlier-soaks) has each process's growth |
| 12 bytes an event, or 16 to 26 | The event takes 12. The sizing now allows for the rest of the log |
| One way to lose an entry, or two | The second was fixed ([226](bug-226-admitted-losses.md)) |
| A stop is taken on full disks, or waits | Still open ([235](bug-235-clocks-full-disks-and-gates-down.md)) |
| Which routes go by old tokens | `/metrics` and `/v1/status` |
| The order of a backup's copies | `galewatch backup` makes them |
| 0.4.0's data opens whole, but some is refused or dropped | Rules below 4 are of a release before 0.4.0. A name of over 256 characters is still dropped, with a stop |
| The way back from 0.4.0 | Only its backup ([221](bug-221-no-way-back-from-0-4-0.md)) |
| One failed call pages, or three | Three of a model, and one of the stand-in |
| A controller is fought once, or three times | Three, unless on Kubernetes or under `no_fights` |
| An undo of a deleted target is done, or overruled | Done |
| The `vetoed` page | It is gone from the manual |
| An outage pages once, but many were unnamed | Still open in part ([231](bug-231-scores-in-outages.md)) |

**Test.** None can hold wording. `tests/test_docs.py` checks the links and the named tests.

**Cost.** None.
