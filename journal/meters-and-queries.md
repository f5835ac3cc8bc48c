# Rates, patterns and queries

A quiet series may run no Python, and its state must be the same bytes on every gate.

**A rate or a pattern is a table before its signal's conditions** (`native/meters.h`). Computing it in a gateway would have given five machines five
answers, since a sender may use any of them. Keeping each sample of the window would have made rows of no fixed size. So a counter keeps a few
marks, and a rate may reach up to a quarter further back than `rate_s`. A pattern keeps its newest matches, more of them than any threshold asks for.

**A query is sent by the leader's gateway, and its answer is logged as samples.** Replay therefore needs no Prometheus. A marker ends each answer, and
the shards end the series that it lacked. A gateway that remembered the last answer would have lost it at each change of leader.
The cost: if the leader alone cannot reach Prometheus, the series become unknown, and `query SIGNAL` pages.

## Where the contract was wrong, or silent

| matter | what was built |
|---|---|
| A counter that falls was reset | Not if the sample is late: a retried batch would have made a huge rate |
| A sender's clock is wrong | See [bug 826](bug-826-a-counter-dated-ahead.md). Trusting `ts` without limit was a wrong guess |
| A pattern's count | It stops at the row's room, so a threshold is at most 1,000. It falls only at the subject's next text |
| `below: 0` on a rate or a count | Refused, since it can never be met |
| `every_s` of `unknown_after_s` or more | Refused, since the series would fall silent between answers |
| OTLP deltas, and alerts | No rate reads them |
| `metric` and `where` | Deploys that discovery reports ignore both |

## Counter resets

The manual leaves these details out. They describe 0.10.0.

Start times come from OTLP's `startTimeUnixNano`, and from remote write 2.0's `start_timestamp` or `created_timestamp`.

| The next sample | Is taken for |
|---|---|
| Has a new start time | A reset, whether or not it is lower. A start that equals the point's own time means "unknown", and is ignored. |
| Has a new start time, but a total that began long ago, or was mostly there when first seen under its last start, has neither fallen nor doubled | Undecidable, since an agent that passes on the kernel's counters restarts in this way. For `rate_s` the rate has no value, unless a rise and a reset would put it on the same side of every threshold. Then it counts the rise. |
| Lacks the new start time, within 10 s of a reset that had one | The old process's last report. It is ignored. |
| Is lower, within one [interval](../docs/telemetry.md#one-reading-counts-once) | Crossed with another scraper's, and ignored. If the interval is only assumed, it is undecidable. This never applies to a series with a replica label. |
| Is lower later on, under the same start time | Undecidable |
| Is lower in any other way | A reset |

A sender that exports once a run, as from cron, is undecidable at every sample unless its total falls or doubles.

While a start time is under twice `unknown_after_s` old, the log has it before each of its samples, as an event with no value.
