# Bug 2058: mapped node conditions reached no signal

**Found by** a model-run tester, on real processes of 0.8.0. `labels.signals` mapped `kubernetes_node_condition` to a signal, which was never heard.

**Cause.** Discovery sends JSON Lines, and those followed the mapping only towards an explicit `metric`.

**Fix.** They follow it to any signal, as other routes do. An event that bears a declared signal's name is still for that signal.

**Test.** `test_a_renamed_metric_reaches_its_signal_by_every_route` in `tests/runbooks/test_signals.py`.

**Cost.** Not timed. Each such event gets a copy in the log.
