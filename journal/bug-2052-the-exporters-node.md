# Bug 2052: the starter drained the exporter's node

**Found by** a model-run tester. Without `honor_labels`, the node that ran kube-state-metrics was drained for another's fault.

**Cause.** `max by (node)` dropped `exported_node`. Five runbooks dropped `exported_namespace` or `exported_pod` in the same way.

**Fix.** Each such query restores those labels before it aggregates, or keeps them.

**Test.** `tests/examples/stories.py` plays each story of a central exporter again without `honor_labels`.

**Cost.** One or two `label_replace` calls, not timed.
