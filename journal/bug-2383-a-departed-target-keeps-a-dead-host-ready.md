# Bug 2383: a departed target keeps a dead host ready

Open, and a regression since 0.8.0. Found by a model-run tester.

A host whose targets fail in different polls stays ready for up to ten minutes if another of its targets lately left, so dead hosts widen a budget: three drains where one was allowed.

**Promise.** D11: unready hosts widen no budget. docs/discovery.md does not list readiness among what a missing target counts for.

**Cause.** `_host` (`discovery/prometheus.py:178`) settles readiness with the departed target's last health. `is_news_to` (`discovery/absences.py:138`) sees no news in the last target's failure if another had failed before.

**Runs.** Failed 2 of 2 with Prometheus 3.5 (`VARIANT=ready`). With no departed target, and on 0.8.0, one host was drained (one run each).

**Test.** `tests/known_bugs/test_shared_and_departed_targets.py`.
