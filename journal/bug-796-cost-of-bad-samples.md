# Bug 796: a bad scraped sample costs as much as a new series

**Found** by measuring [series' labels](labels-of-a-series.md). **Cause:** a bad sample is stored with its labels, and the gateway kept none, so it read and placed the series afresh each time.

| option | verdict |
|---|---|
| Store labels with a run's first bad sample only | Not built. The fold drops them at a recovery or an edit, which one gateway of several cannot see, and it cannot read the log |
| Keep them only for failing series | Not built: an incident's first scrape would still pay in full |
| Keep them within the series' own room | Not built: long labels would push healthy series out |
| Keep them as MessagePack from the first sample, in 64 MiB of their own | Chosen. A series that finds no room is read afresh, as before |

CPU µs for a sample, from body to rows, of 16,000 series. Three alternating runs on one core, at a load of 60 to 75 on 32 cores, which doubles or trebles all figures:

| sample | before | after |
|---|---|---|
| Remote write, bad | 41 to 52 | 2.6 to 4.8 |
| OTLP, bad | 35 to 51 | 3.7 to 4.7 |
| Healthy, either | 1.4 to 2.0 | 1.5 to 2.1 |
| A series' first, either | 38 to 50 | 37 to 53 |

Frames are as large as before. The packed labels have since gone into the frame as they are, which was not timed by itself.

**Test:** `tests/ingest/test_series.py` counts the readings, and compares the rows with those of a gateway that has kept nothing.
