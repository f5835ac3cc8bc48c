# Dating a query's answer, and who asks

Prometheus dates an instant query's answer when it is asked, and answers from one scrape until the next. At its default of a minute and ours of 15 s, one scrape made a whole run.

## Options

| Option | Why not, or why |
|---|---|
| Ask once a scrape interval | The interval is not known for every series, and a takeover would still double a reading. It is kept for queries that cannot be dated. |
| Count only changed values | A constant fault would never fire, and a rate drifts between scrapes. |
| `timestamp(QUERY)` | It gives the time of asking for anything but a bare selector. |
| A second request for the dates | A scrape can be committed between the two, and give an old value a new date. |
| Mirror the whole expression with dates for values | Filters change which series join, so each operand would be evaluated several times more. |
| **Ask for each selector's dates in the same expression, and join them here** | Chosen. The added part has no joins, so it cannot fail on them. |

Only the last was built. `policy/promql.py` works out which labels of each selector reach the answer. A coarser group was thought only to slow readings. That was wrong, and dates now [follow joins and relabellings](bug-2420-joined-query-undrains-a-dead-host.md).

A date alone is not enough: a sum over four targets has a new newest scrape four times a minute. So each element also carries the span back to its oldest scrape, and `take_answer` in `native/fold.c` counts it only if all of that follows the last reading. The rule is in the fold, so it holds across restarts and askers.

## The parser

`promql-parser` 0.12 took 8 s for 7,000 brackets and crashed the process on 7,000 additions. It also drops milliseconds when it prints a selector, and misreads raw strings and escaped bytes. So it gets at most 1,000 tokens, and selectors are written out here.

## Who asks

The fold keeps the time of each query's last whole answer. The member whose answer that is goes on, and the others try when it is overdue. Asking peers instead would miss a member that can ask but not store. Fixed turns would leave gaps of three intervals with two members down.

## Cost

The starter's disk query, which has three selectors, on Prometheus 3.5.3, three runs each at a load average of 32. This times the request and its decoding, with and without dates, and not whole clusters of two releases.

| Series | Bytes, before and after | Prometheus, s | Gateway CPU, s |
|---|---|---|---|
| 40 | 4,742; 21,252 | 0.003 to 0.005; 0.006 to 0.010 | under 0.001; 0.001 (0.042 in the first run) |
| 10,000 | 1.2 M; 5.5 M | 0.17 to 0.30; 0.48 to 0.54 | 0.02 to 0.07; 0.28 to 0.34 |

The limit on an answer rose from 64 to 256 MiB to match. At a scrape a minute, the tutorial's first decision took 110 s.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

| A value that | Counts |
|---|---|
| Combines several series | When all have been scraped again. It does not wait for one that is nearly `unknown_after_s` old, unless that one's last scrape puts the value on another side of a threshold. |
| Is a constant, as from `or vector(0)`, or the age of a series that has stopped, as in `time() - timestamp(beat)` | Each time all targets have been scraped again, going by `up`, and at least as often as one that cannot be dated |
| Is dated minutes back by its exporter | When it arrives, from the second sample that a member sees. A rollback takes it to be of that time. |
| Sums a division, or other arithmetic, in which only ended series have partners | As missing, although its other series go on |

A value is dated through any joins and relabellings. If a query joins on labels that its sum then drops, other subjects' targets may count as its own, and their `up == 0` then holds up its recovery.

With its dates, a query goes in as many GETs of up to 8,000 bytes as it needs. A query that takes several requests asks about a moment 5 s ago, or a third of `every_s` if that is less. It repeats requests until all their answers rest on the same scrapes, so an HA pair behind a balancer costs a few more.
