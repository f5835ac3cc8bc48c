"""The Kubernetes actuator. Hosts are nodes, services are workloads, and tenants are namespaces.

This file imports nothing, because the client library takes over a second to load.
"""

PREFIX = "kubernetes:///"
"""Of a setting that names a kubeconfig."""

PROTECTED_LABEL = "galewatch.io/protected"


def is_protected(label: str | None, by_default: bool = False) -> bool:
    """A word that is not a clear no protects."""
    return by_default if label is None else label.lower() not in ("false", "no")
