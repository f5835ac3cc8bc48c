"""Says which workloads stand in for one another. Discovery and the actuator must agree. No IO.

A storage operator runs each disk's daemon as a Deployment of its own. Each daemon is its workload's last pod,
so no node could ever be drained. A label declares that they are really the replicas of one thing: a *pool*.
Nothing else can, since shards that replicate nothing may have the very same manifests.
"""

from collections.abc import Mapping
from typing import Any

POOL_LABEL = "galewatch.io/pool"


def pool_of(workload_labels: Mapping[str, str], template: Mapping[str, Any]) -> str | None:
    """Returns the name of a workload's pool in its namespace. Many charts let a user label only the pods."""
    pod_labels = template.get("metadata", {}).get("labels", {})
    return workload_labels.get(POOL_LABEL, pod_labels.get(POOL_LABEL)) or None
