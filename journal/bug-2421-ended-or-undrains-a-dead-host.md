# Bug 2421: an `or` whose sides have both ended undrains a dead host

**Found by** a model-run tester, on real processes. Wrong action, with no page.

**Promise.** docs/policy.md: a value that needs a series that has ended counts as missing. The manual itself advises `or 0 * ANOTHER_METRIC`.

**How it showed.** The query was `(rate(errors[40s]) or 0 * boot_time) unless (time() - boot_time < 600)`, on a real Prometheus. A drained host died with its errors at full rate, all its series ended, and it was undrained 32 s later. So it was with `and on (pod) kube_pod_info` in place of the guard.

**Cause.** `policy/promql.py`, line 177, marks neither side of an `or` as needed, and forgets that one of them is. In `ingest/scrape_dates.py`, lines 163 to 167, a third selector then dates the value, or an absent age makes it a constant.

**Runs.** Two runs of two with the guard, and one with the join. With the bare `or`, the host stayed drained. 0.8.0 has it too.

**Fix.** What an element needs is a tree of all and any (`Needs`), in place of one flag for each selector. A side of an `or` counts only for elements whose labels it could have given, so `or on () vector(0)` vouches for no host. An age counts only while its series is in its range.

**Test.** `tests/runbooks/test_generated_queries.py` puts 400 generated queries to a real Prometheus. It found that the first fix took any age inside a subquery to be present.
