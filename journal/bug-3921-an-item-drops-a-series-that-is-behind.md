# Bug 3921: an item left out a series that was behind, and was undone while it failed

**Found by** a model-run audit of the promises. 0.9.0 has the same line.

**How it showed.** A kind takes the label `disk`, and a host has the disks a and b. a's reads fail, its writes have recovered, and a is offline. After a gap the sender catches up, so its samples are 20 s late. The agent brought a online again. With one series for a, its ladder halted for good with `cannot tell`. With no disk b, neither happened.

**Cause.** An item that has a host's series to itself takes the table's reading. One that shares them joins its own variants' readings in `evidence/items.py`, and so repeats the table's rule that a healthy variant with a stale marker says nothing. It knew such a variant by `may_resume`. But that is also true of one that is behind, of a doubted alert and of a successor before its first run. The table counts all three as unknown.

| Option | Result |
|---|---|
| Also keep a variant that has fired | Passes both reproductions. It still drops one that a backlog has just cleared, while newer bad samples are on their way, and the third test fails |
| Drop only a variant whose row has ended (chosen) | It is the table's own rule. `Variant.has_ended` is read off the row |

The other readers of `may_resume` ask whether to wait longer, which is what it means. None of them leaves a series out.

**A wrong guess.** The third test first had a late series that had always been healthy. Its control failed too: lateness marks only a row that is or was unclear.

**Tests.** `tests/runbooks/test_late_items.py`.

**Cost.** One more column is read for each series whose variants are listed. It was not timed.
