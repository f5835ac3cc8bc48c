"""The Kubernetes actuator. Hosts are nodes, services are workloads, and tenants are namespaces.

This file imports no client library, because that takes over a second to load.
"""

from pathlib import Path
from urllib.parse import unquote

PREFIX = "kubernetes:///"
"""Of a setting that names a kubeconfig."""

PROTECTED_LABEL = "galewatch.io/protected"


def is_protected(label: str | None, by_default: bool = False) -> bool:
    """A word that is not a clear no protects."""
    return by_default if label is None else label.lower() not in ("false", "no")


def kubeconfig_in(setting: str) -> Path | None:
    return Path("/", unquote(setting.removeprefix(PREFIX))) if setting.startswith(PREFIX) else None
