# Bug 141: a protected host was drained, two ways

**Found by** the model-run testers of users' reports and of acting.

**How it showed.** `init --from current/fleet.json` went on reading the release that the link had pointed to, and never saw
a new protection. And `protected="true"` on a kube-prometheus node exporter protected no host.

**Cause.** `init` resolved links. Prometheus discovery took no target with a `pod` or `service` for a host's own.

**Fix.** `init` makes the source's and the archive's paths absolute, and keeps their links. A target also speaks for its host if
it has the host's name as `instance`, port 9100, or a node exporter's or kubelet's name.

**Tests.** `tests/discovery/test_init.py`, and `test_a_host_is_protected_by_an_exporter_that_speaks_for_it` in
`tests/discovery/test_partial_targets.py`. Both cases pass.

**Cost.** A cluster that 0.6.0's `init` pinned stays so until its `inventory` is set again: the link is recorded nowhere.
See [partial lists](partial-target-lists.md) for timings.
