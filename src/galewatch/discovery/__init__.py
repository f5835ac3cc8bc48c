"""Keeps the inventory equal to a source: Kubernetes, a file, a URL or Prometheus's targets.

A `source` says what the fleet is now, in a `table`. The `follower` logs how that differs from the inventory,
but for what the `guard` holds back. The `process` on each log member takes `turns` at being the follower.
"""
