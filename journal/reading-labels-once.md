# Reading a series' labels once

## The problem

Remote write and OTLP repeat every label with every sample. 0.5.0 read them all in Python, at about 10 µs a sample on a busy
host, where JSON Lines took 0.3. And reading had to get dearer: `exported_` labels, an SDK's `host.name`, pods as instances, and a
second hash for series whose exporter has moved. [An earlier trial](telemetry-in.md) had turned down a table of known series, which
gained only 40%, because Python still made objects for every sample before it could look in the table.

## What was built

- `native/protobuf.c` walks the body. For each point it gives the time, the value, and a hash of the bytes that name its series.
- `ingest/series.py` keeps, by that hash, an `Event` with no time or value. A request is then a few passes of `map` and NumPy.
- Labels are read in Python, in one place, and only for a series that is not kept. OTLP's JSON fills the same table of points.

The scanner also ended a wrong 413. We guarded protobuf's parser against millions of empty messages by counting small bytes, and a
histogram's buckets are mostly small bytes. Metrics no longer go through that parser whole, so points are simply counted.

## When is a kept meaning stale?

The inventory changes 100 times a second, and a series reports every few seconds.

| Option | Verdict |
|---|---|
| Empty the table at any change | It would never hit. Not built |
| Keep each series' number too | Numbers reach a gateway later than aliases do, so there would be two things to go stale. Not built: numbering a kept event is cheap |
| An index from each name to its series | A second table as large as the first. Not built |
| **Each series notes the hash buckets of the names that it looked up, and each bucket when it last changed** | One NumPy comparison for a request. A collision only costs a second reading |

`test_what_is_kept_never_changes_what_is_stored` changes the directory at random, and compares a reader that keeps with one that does not.

## Figures

`benchmarks/telemetry.py --decode-only`: CPU µs an event, from body to rows, over all 240,000 series. 0.5.0 ran the same loop at the same time,
on a host with a load of 20 to 90, so compare within a row only.

| Version, on remote write | First sample | Later ones | 0.5.0 beside it |
|---|---|---|---|
| The scanner and the table. A new series is parsed as its own message, and each list of spellings is searched | 28.3 | 1.2 | 10.8 to 11.4 |
| Which labels matter is worked out once for each set of label names | 19.2 | 1.1 | 9.5 to 10.9 |
| C hands over new series' labels as one text, they are kept in one step, and plain ids have a short path (load 88) | 17.7 | 2.0 | 9.0 to 10.7 |

In the last run OTLP protobuf took 15.1 and then 2.0, against 7.8 to 9.5. OTLP's JSON took 27.1 and then 12.3, against 11.9 to 14.9: parsing is its cost.
A kept series takes 323 bytes, by `tracemalloc`.

In a whole cluster at 60,000 events a second for 30 s, first samples included, one run of each in turn:

| Cores | 0.5.0, gateways | Now | 0.5.0, all processes | Now |
|---|---|---|---|---|
| JSON Lines, which did not change here | 0.11 | 0.14 | 1.17 | 1.33 |
| Remote write | 0.74 | 0.32 | 1.84 | 1.62 |
| OTLP protobuf | 0.62 | 0.30 | 1.68 | 1.58 |

## What it costs, and my wrong guess

I expected a first sample to cost what every sample used to. It costs about 1.7 times that, so the table pays from a series' second or third sample.
I then took protobuf's parser for the cause, and moving it to C gained little. The time is spread over a dozen steps of about a microsecond each.
So two kinds of input are slower than in 0.5.0: labels that never repeat, and over about 750,000 series at one gateway, where fewer than half are kept.
A full table keeps what it has, because series come round in turn, and evicting the oldest would then miss every time.

The floor for a later sample is the scan and one probe of a table in C. What is left above that is three passes over Python objects that are not in the processor's cache.
