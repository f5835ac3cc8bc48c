# Bug 5228: `match` hides `up`, so a sum clears while its target is down

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A real Prometheus added `cluster=prod` by `metric_relabel_configs`, which does not apply to `up`. Under `match cluster=prod`, a tenant was unthrottled with no page while its noisy pod's `up` was 0. With the label on the targets, the throttle stayed.

**Cause,** by reading. `Query._own_up` adds the match to `up`, so no target seems down. Nothing checks that a feeding target has an `up` at all.

**State.** Open. `test_5228_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
