# Bug 2420: a query that takes its host from a join undrains a dead host

**Found by** a model-run tester, on real processes. Wrong action, with no page.

**Promise.** docs/policy.md: a value that needs a series that has ended counts as missing, although a range still finds its samples.

**How it showed.** The query was `sum by (node) (rate(errors[40s]) * on (pod) group_left (node) kube_pod_info)`, on a real Prometheus. A drained host died with its errors at full rate. The rate fell as the range slid on, and the host was undrained about 30 s later. So it was when `label_replace` cut the port off a sum's `instance`.

**Cause.** `policy/promql.py`, lines 144 and 172: a label that a join or a relabelling gives is dropped from the grouping. The dates are then those of the whole fleet, so the other hosts' scrapes date the dead one's value. Such a query could be refused, or its dates could go through the same join.

**Runs.** Two runs of two with the join, and one with `label_replace`. With the exporter's own label kept in the answer, the host stayed drained. 0.8.0 has it too.

**Fix.** A selector's dates now go through each relabelling and join that gives its values a label (`Step` in `policy/promql.py`). Both sides of each added join are grouped first, so it cannot fail on duplicates. A series that a join leaves out no longer dates the sum over that join.

**Options not built.** A copy of the query over live series tells that a host has ended, but leaves the fleet's dates on one that lingers. Joining in the gateway would send several rows for each pod.

**Test.** `tests/runbooks/test_generated_queries.py` puts 400 generated queries to a real Prometheus.

Before the fix, 332 of them were wrong.

**Cost.** The query above over 10,000 pods, asked and decoded three times at a load average of 85, rose from 0.8-1.6 s to 1.6-2.0 s. Where no side has all the labels, as with `group_right ()`, it rose from 0.8-1.1 s to 2.5-3.3 s. Over 40 pods, both take at most 0.04 s.

## Arithmetic that matches on all labels

**How it showed.** In `sum by (instance) (rate(errs[40s]) / size)`, a disk with no `size` still dated the sum. With a real Prometheus, a drained host whose bad disk stopped being exported was undrained, with no page.

**Fix.** Taking each selector's dates through such a join would evaluate it four times more for each selector. So a whole chain of arithmetic gets one question, a *match*: whether any of its elements still has all its series.
With none, the value is missing. With only overdue ones, it is dated by those. Now that host stays drained and pages, and in the control, whose errors stop, it is undrained.

**Test.** `test_a_series_with_no_partner_dates_no_sum` in the same file. All 16 forms failed before, and one has 24 ranges.

**Cost.** A ratio of two rates over 10,000 disks, asked and decoded four times at a load average of 100, took 1.4-2.0 s before and 1.4-2.3 s after. Its request grew from 534 to 1,133 characters.

**Limit.** A label that is made from `__name__` is not followed. A sum that has both an ended series and a live one that count still falls as the range slides on. For a host, [0.10.0 ends that](queries-and-whose-series.md).
