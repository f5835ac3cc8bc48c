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
