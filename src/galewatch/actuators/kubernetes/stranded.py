"""Finds the pods that a finished drain has left terminating on a dead node.

Only a kubelet confirms that a pod has ended, and a StatefulSet makes no replacement until then. Deleting the
pod by force could run two copies on one volume, so that is left to a person who knows the machine to be off.
"""

from galewatch.actuators.kubernetes.api import Api
from galewatch.actuators.kubernetes.change import controller, is_overdue
from galewatch.actuators.kubernetes.drain import DELETION_PATIENCE
from galewatch.actuators.kubernetes.eviction import name_of
from galewatch.actuators.kubernetes.mark import MARK_LABEL
from galewatch.actuators.kubernetes.taint import is_drained


async def stranded_pods(api: Api) -> list[str]:
    """Returns each as `NAMESPACE/POD on NODE`."""
    nodes = await api.items("api/v1/nodes", labelSelector=MARK_LABEL)
    return sorted(
        [
            f"{name_of(pod)} on {name}"
            for name in [node["metadata"]["name"] for node in nodes if is_drained(node)]
            for pod in await api.items("api/v1/pods", fieldSelector=f"spec.nodeName={name}")
            if controller(pod).get("kind") == "StatefulSet" and is_overdue(pod, DELETION_PATIENCE)
        ]
    )
