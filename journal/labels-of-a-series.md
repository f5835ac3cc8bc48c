# Every series keeps its labels

`where`, parameters from labels and `policy test` all need a series' labels. 0.7.0 kept only a hash of them for a sample that it could place.

| option | verdict |
|---|---|
| Labels with each sample | Not built: a placed sample takes 12.6 bytes, and its labels several times that |
| A dictionary in each frame | Not built: a scrape has each series once, so nothing repeats within a frame |
| Store them once, and point there from later samples | Chosen |

A gateway stores them again within 15 minutes, so that they outlast retention, and with every bad sample, so that a shard has a firing series'
labels without reading the log. No gateway can tell which samples of a rate are bad, so a shard keeps a rate's labels from the start.
A sample that several signals read gets a copy for each, after the batch's own rows.

CPU time and stored bytes for a sample of remote write, at a load of 20 to 70 on 32 cores:

| sample | before | after |
|---|---|---|
| A series' first | 13.2 µs, 12.6 B | 26.2 µs, 16.5 B |
| A later one, healthy | 0.50 µs, 12.6 B | 0.63 µs, 12.9 B |
| A later one, bad | 0.52 µs | 23.2 µs, 16.7 B |

A bad sample was costly because the gateway read its labels afresh. It now [keeps them](bug-796-cost-of-bad-samples.md).
A line of JSON takes 0.06 µs as before, but 2.6 with labels or through `metric`, and 5.0 with both.

**Where the contract was not met.** JSON Lines, and telemetry that names no subject, still store labels with each sample.
