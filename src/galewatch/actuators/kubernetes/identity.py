"""Tells Kubernetes clusters apart. Names repeat from one to the next, and an address may change."""

from galewatch.actuators.kubernetes.api import Api

NAMING_NAMESPACE = "kube-system"
"""It cannot be deleted, so its UID lasts as long as its cluster does."""


async def cluster_uid(api: Api) -> str:
    """Asks by a list, since the agent may not `get` a namespace."""
    found = await api.items("api/v1/namespaces", fieldSelector=f"metadata.name={NAMING_NAMESPACE}")
    return str(found[0]["metadata"]["uid"]) if found else ""


def mismatch(discovered_in: str, served: str) -> str:
    return (
        f"the inventory was discovered in the Kubernetes cluster whose {NAMING_NAMESPACE} has the UID"
        f" {discovered_in}, and this actuator's has {served or 'none'}. Give both a kubeconfig of one cluster"
    )
