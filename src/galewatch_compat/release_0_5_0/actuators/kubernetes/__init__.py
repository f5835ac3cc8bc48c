"""The Kubernetes actuator. Hosts are nodes, services are Deployments, and tenants are namespaces.

This file imports nothing, because the client library takes over a second to load.
"""

KINDS = {
    "drain_host": "host",
    "undrain_host": "host",
    "rollback_deploy": "service",
    "throttle_tenant": "tenant",
    "unthrottle_tenant": "tenant",
}
"""The kinds of action that it carries out, and the type of each one's target."""

PREFIX = "kubernetes:///"
"""Of a setting that names a kubeconfig."""
