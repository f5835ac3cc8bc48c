"""Keeps each site's inventory equal to its source: Kubernetes, a file, a URL or Prometheus's targets.

A `source` says what the fleet is now, in a `table`. The `follower` logs how that differs from the inventory,
but for what the `guard` holds back. A machine's `process` has a `candidate` for some of the sites, and the
candidates of one site take `turns` at being its follower.
"""
