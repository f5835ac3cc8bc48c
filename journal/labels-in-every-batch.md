# Labels in every batch

0.8.0 [stored a series' labels once in 15 minutes](labels-of-a-series.md), and pointed later samples at them. So a sample outlived its labels under [retention](bug-2002-retention-strips-labels.md), and lost them in an [archive's outage](bug-2003-archive-outage-strips-labels.md).

| Option | Verdict |
|---|---|
| Fail the read | Right, but a quarter of an hour's retention is still lost, and the newest samples need the archive. Kept for 0.8.0's samples |
| Delete segments 15 minutes after they expire | Not built. It needs a second horizon in the log, the archive and backups, and the 15 minutes were by the sender's clock, so a backlog could point further back |
| Store labels again in each segment | Not built. Under load a segment lasts about as long as a scrape interval, and a gateway cannot know where its entry will land |
| A table of labels in each batch | **Chosen.** No entry depends on another |

The table has each different set of labels once, and is compressed apart from the details, so no gate opens it. Labels that the fold needs are still in their row's detail.

A healthy sample of remote write, in a request of 2,000 known series. CPU time is for decoding and packing, in three turns at a load of 51 to 58 on 32 cores:

| Labels | 0.8.0 | Now |
|---|---|---|
| 3 | 8.3 B; 0.6, 1.2, 1.2 µs | 11.0 B; 2.0, 2.1, 1.8 µs |
| 11, as in Kubernetes | 8.3 B; 1.0, 1.7, 1.8 µs | 19.2 B; 3.1, 3.3, 2.7 µs |

The median of 25 requests to five machines, with seven labels a series, in three turns at a load of 31 to 35:

| Samples | 0.8.0 | Now |
|---|---|---|
| 1, back to back | 40, 40, 39 ms | 37, 40, 39 ms |
| 2,000 | 13, 13, 14 ms | 33, 16, 15 ms |

The earlier design guessed that labels would take several times a sample's size, since no series repeats within a scrape. But their names and most values do, and compress well. Long random values, such as container ids, will cost more than these.
A gateway now keeps a series only with its labels, in one room of 256 MiB, where it had 160 MiB and 64 more for labels.
