# Testing the fixes of queries and labels

By a model-run tester. It sent 101 shapes of PromQL to Prometheus 3.5.3, plain and rewritten, and compared the numbers of elements. Six scenes then ran on five machines, with controls and on 0.8.0. That found bugs 2270 to 2274.

## What held

Joins, `topk`, subqueries, offsets, histograms, escapes, and a quoted metric name with a dot. So did 13 earlier cases about queries, subjects and labels. The fixes of labels got no new attack, and takeovers and rollbacks were only read.

## Changed checks

| Check | Verdict |
|---|---|
| `test_disputes.py` | Stricter against wrong blame. It gives up one right answer, for a central exporter with a bare `instance` and no `up`, as documented. |
| `test_series.py` | As strict. The removed cases tested limits that are gone. |
| `test_signals.py` | Stricter. One old test expected bug 2055. It no longer bounds how often labels are stored, by design. |
| `test_queries.py` | The same assertions, for answers without dates only, and a new one for partial answers. |

The removal of the expected failures of 795 and 796 was not reviewed.

## Leads

- In process, the rewrite breaks `by ("inf")`, `by ("without")`, and a `label_replace` of a label that came from `__name__`.
- By reading, a range over a query's only series fails the query once that has ended, which would hold all undos under its `any`.
- By reading, with `SLOW or 0 * FAST`, one failed scrape of the slow side could make three healthy readings.
