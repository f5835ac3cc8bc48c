# Bug 3260: a label that changes every few samples

Bad samples under a label that changed every second sample made no run, and no page. `crowded` counted series with one bad sample, and any second sample set that count to 0.

| Option | Verdict |
|---|---|
| Count a series until its run is whole | It pages for a host whose disks go bad in turn, under a long run |
| Count again when a row is forgotten | The record has no room for a second count and its dates, and the page would take seven minutes |
| **Read the rows that are still kept** | Chosen. Three series in turn have had only bad samples, each began after the one before had stopped, and the first is silent. An exporter that restarts once leaves only two |

The record now keeps the date of the last bad newcomer, so a survey reads only those subjects' rows. The page comes `unknown_after_s` after the first series stops. One stored log, of a simulated fleet, gained such a page, and no decision changed.

**Left.** A row is kept for twice `unknown_after_s`. So a label that lasts longer than that limit, yet not for a whole run, is paged only at times, or never.
