# Dating a long query in two steps (bug 3039, partly open)

**Problem.** At 120,000 pods the crash-loop runbook took 14 to 18 s with its dates, and 1 s as written. That outlasts the limit of 10 s. The goal is at most three times the query's own cost.

**Where the time went.** Prometheus 2.42, with 20,000 pods from one exporter, at a load average near 150. Figures are the server's CPU seconds. The query reads four large sets of series.

| part | cost |
|---|---|
| The query itself | 0.55 |
| Its copy on live series | 1.55 |
| For each set: the newest dates | 0.59 |
| For each set: the oldest dates | 0.72 |
| For each set: the least and the greatest overdue date | 0.30 |
| For each set: its clusters | 0.15 |
| The stamp, in each of two pieces | 1.23 |

| option | verdict |
|---|---|
| One `count_values` over `timestamp` for each selector | Not built. Dates would become labels, so a sum over many targets gets an element for each, a backtest gets a series for each step, and joins would have to ignore the label |
| Send the pieces side by side | Not built. The server would do the same work |
| Date all elements by the selector's newest scrape | Not built. An element would be dated later than it was measured |
| Two steps (kept) | The first asks each selector's earliest date, for 0.09. If none is overdue, the overdue dates are empty and the live copy equals the query. If the earliest is also every element's newest, it is the oldest too |

The second step must have the first one's stamp. So only queries that already went in several pieces are asked this way. Others still take one request, and a backtest asks everything.
The live copy is never left out of a query with a subquery or a function such as `irate`, since those read scrapes that no present date shows.

| two runs each, alternately, at a load average near 150 | server's CPU | wall time | elements |
|---|---|---|---|
| Before | 18.4 and 17.0 s | 17.4 and 11.2 s | 160,207 |
| After | 8.0 and 8.1 s | 5.9 and 5.2 s | 80,110 |

The measurements were identical. The query alone took 0.7 s in that run. In proportion, 120,000 pods would take 6 to 8 s, but that was not run.

**The cost.** If a series is overdue, all questions are asked, with the earliest dates and one or two more stamps: 10 to 20% more than before, by the table. VictoriaMetrics dates a series for five minutes past its stale marker, so under churn that is its usual case.
With several exporters the oldest dates are still asked, and about a quarter is saved.

**The limit.** The goal is missed. The newest dates also say which selectors each element rests on, and they alone cost four times the query.

**Tests.** `tests/runbooks/test_generated_queries.py` compares both ways on a real Prometheus, for 34 queries at each of five moments. `test_query_servers.py` asks a real VictoriaMetrics in two steps.
