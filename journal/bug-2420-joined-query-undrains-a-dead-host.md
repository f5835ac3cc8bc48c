# Bug 2420: a query that takes its host from a join undrains a dead host

**Found by** a model-run tester, on real processes. Wrong action, with no page.

**Promise.** docs/policy.md: a value that needs a series that has ended counts as missing, although a range still finds its samples.

**How it showed.** The query was `sum by (node) (rate(errors[40s]) * on (pod) group_left (node) kube_pod_info)`, on a real Prometheus. A drained host died with its errors at full rate. The rate fell as the range slid on, and the host was undrained about 30 s later. So it was when `label_replace` cut the port off a sum's `instance`.

**Cause.** `policy/promql.py`, lines 144 and 172: a label that a join or a relabelling gives is dropped from the grouping. The dates are then those of the whole fleet, so the other hosts' scrapes date the dead one's value. Such a query could be refused, or its dates could go through the same join.

**Runs.** Two runs of two with the join, and one with `label_replace`. With the exporter's own label kept in the answer, the host stayed drained. 0.8.0 has it too.

**Test.** `tests/known_bugs/test_queries_and_workloads.py`.
