# Calm rows

**The decision.** A row that is clear, and whose samples come healthy, in order and in time, is kept in a *calm form* of 128 bytes (`native/calm.h`). Expanding it gives the very bytes of the full row, so no decision, mark or stored row changes.

## The problem

A full row has 520 bytes, or 616 for a host. Every shard and worker keeps one for each series, and at the brief's size they were 126 of the 147 MB of a fold's evidence.
Two rounds of [tuning](cheaper-shards.md) left that as it was.

## The options

| option | what it would give | verdict |
|---|---|---|
| A light row, which only shows that a version ran, for signals that no condition reads | It was thought to cover half of all rows | **The premise was wrong.** `service_slow` reads `latency_ms` in the default policy. No *action* reads that condition, but `why`, the search for causes and a later edit do, so a lossy row would change answers. Not built |
| Keep slow rows in the seals' packing, and open one for each sample | 117 bytes, for 345 ns more a sample | Four times the fold's cost. Not built |
| Note samples in a small inbox, and fold several at once | The same memory, and by calculation no less CPU | Not built |
| **The last samples in a fixed record, and the rest packed beside it** | 128 bytes, and 64 to 128 more once a row has had any noise | Built |

A healthy sample changes a row in only two ways: it joins the buffer, and the oldest one there lengthens a run. So the calm form has eight dates and five positions as 32-bit steps, four values, and how many samples have lengthened the run.
All else stands still. That is packed into 64-byte chunks, or takes no room if the row has never had anything but healthy samples.

A row shrinks only after the calm form has been expanded again and compared, word for word. So shrinking cannot lose anything. The 50 lines that file a sample in the calm form, and lay it out again, do repeat what the fold does with a healthy sample. Readers get a copy, and writers expand the row.

## What it gains by itself

One fold of the whole of the brief's fleet, on a recorded ordinary run of 377 s, in which 2% of samples are noise:

| | before | after |
|---|---|---|
| Rows after 45 s | 126 MB | 43 MB |
| Rows after 350 s | 126 MB | 56 MB |
| One shard of two, in the first ordinary seconds (three races on one core, load 17) | 32.6 ms a second | 30.0 |
| The same in a hard storm | 160 | 158 |
| `benchmarks/fold.py` with no noise, in ns a sample (load 20 to 30) | 96 to 103 | 57 to 62 |
| The same with 2% noise | 100 to 117 | 100 to 108 |
| One shard of two after a minute, and after five: the fold alone (load 65 to 126) | 4.6 and 4.1 ms a second | 5.0 and 4.7 |
| Packing 240,000 rows for a seal | 79 ms | 120 ms |

**It is a gain in memory. Once rows have had noise, it makes the fold a tenth dearer, which is 1% of a shard.** A noisy sample keeps its row full for six samples, until it has passed through the buffer and the next run has begun. With 2% noise that is 12% of rows, and expanding and shrinking them costs what the rest save.
The gain in the first seconds is mostly pages that are never touched. Two fifths of the fold is waiting for three dependent reads of memory: a route, a row's number and the row.

## Wrong guesses, and limits

- *A quarter of the bytes would halve the fold.* It does with no noise.
- *The branch between calm and full rows spoils the prefetch.* Without the branch the fold was no quicker. Nor was it when series that report more often than every 2 s stayed full.
- Zig's `memcmp` goes byte by byte, and was 6% of the fold until a loop over words replaced it.
- A sender that is more than 15 s late keeps all its rows full. While a whole fleet replays a backlog, rows therefore take about 1.4 times what they used to. The full rows' memory is given back at the next survey after they are calm again.
- Only a series with one row can be calm. An HA pair of Prometheus servers, several disks of a host, and pods that the inventory does not list all keep full rows. So do queries' answers, and conditions with `for_s`, `out_of` or more than four samples.

## How it is tested

`tests/native/test_calm_rows.py` folds odd streams into two tables, of which one may have no calm rows, and compares every byte, stop and hint. It runs under the sanitizers too.
Each of seven guards of the calm fold was taken out in turn. The test found six, and the seventh, on late samples, once its senders could be held up.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

Nearly every series is healthy, and nearly every service is between deploys. Shards and workers keep those in cheaper forms, which change no answer.

| What | Kept as | Until |
|---|---|---|
| A series' only row, while it is clear and its samples are healthy and in time | A [calm row](../src/galewatch/native/calm.h), with a quarter to a half of the bytes | Any other sample comes, or a deploy or an edit |
| A healthy instance's move, long after any deploy | A [small record](../src/galewatch/evidence/deploys/storage/ledgers.py) beside its service's ledger, with the leaver's rows packed | Something writes to the ledger, or five minutes pass |
| A service's timeline and ledger | MessagePack | They are read |
| A target whose last action is over an hour old, in deciders and workers too | [MessagePack](../src/galewatch/packed_dict.py) | Its next action |

A series with several rows, as under an HA pair of Prometheus servers, keeps full ones. So does every series of a sender that is more than 15 s late, so a backlog takes more memory while it lasts.
