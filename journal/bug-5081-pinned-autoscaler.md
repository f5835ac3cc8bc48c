# Bug 5081: a shipped runbook raised an autoscaler that was pinned to one replica

**Found by** a model-run tester, on a real control plane.

**How it showed.** An idle singleton had `minReplicas = maxReplicas = 1`. `autoscaler-at-limit` raised its limit to 3, and judged that this helped.

**Cause.** The query subtracted the current replicas from the most, which is always 0 for such an autoscaler. The verb did not look at the bounds either.

**Fix.** The query gives a pinned autoscaler one replica to spare. Dropping its series with `unless` was the other option, but an autoscaler that is pinned later would then read as lost, and page.
Users have copies of the old runbook, so the verb `scale` also refuses the agent an autoscaler whose bounds are equal. A person's action and an undo still pass, as does a limit that another scale lowered to the minimum.

**Tests.** Two stories in `tests/examples/stories.py`, and `tests/actuators/kubernetes/test_pinned_autoscalers.py`.

**Cost.** The query has two more selectors. It was not timed. With the old runbook, a pinned autoscaler now gets a failed action and a page.
