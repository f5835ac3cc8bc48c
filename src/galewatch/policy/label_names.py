"""How the policy's labels may be spelt, and which labels only say where an exporter runs."""

import re
from collections.abc import Collection, Mapping

from galewatch.policy.schema import Labels

EXPORTED = "exported_"
INSTANCE_ID = "service.instance.id"
_NEW_AT_A_RESTART = (
    *(INSTANCE_ID, "container.id", "container_id", "process.pid", "process.parent_pid", "pod_ip"),
    *("k8s.pod.uid", "k8s.pod.ip", "k8s.pod.start_time", "k8s.replicaset.name", "k8s.replicaset.uid"),
    *("pod_template_hash", "pod_template_generation", "controller_revision_hash"),
)
"""What SDKs, and Prometheus's usual relabelling, say of a process beside its pod and address."""
_OF_A_DEVICES_USER = (
    *("container", "container_name", "k8s.container.name", "pod_name", "pod_namespace", "pod_uid"),
    *("hpc_job", "vgpu", "Hostname"),
)
"""What a device's exporter says of the workload that uses it, beside its pod and namespace. The last is how
NVIDIA's exporter names its own pod."""
_OF_A_CONTAINERS_LIFE = "id", "name"
"""cAdvisor's names for one life of a container. Elsewhere, `name` may tell systemd's units apart."""
_OWN_MARK = re.compile("galewatch[._]io[/_](?!protected$)")
"""The Kubernetes actuator labels what it acts on, and a scraper may copy an object's labels to its series."""


def spelt(keys: list[str]) -> list[str]:
    """With the forms that they take on the way here. A list that has an exported form keeps its own order."""
    # Prometheus before 3.0, and the Collector's exporters to it, turn dots into underscores.
    keys = [*keys, *(key.replace(".", "_") for key in keys if key.startswith("k8s."))]
    own = [EXPORTED + key for key in keys if not key.startswith(EXPORTED) and EXPORTED + key not in keys]
    # A series that was scraped twice, as by federation, may have clashed twice.
    return [*(EXPORTED + key for key in own), *own, *keys]


class Scrapers:
    """The labels that change when an exporter moves, though what it reports on does not."""

    def __init__(self, names: Labels) -> None:
        moving = names.host, names.node, names.address, names.pod
        self._keys = {*(key for keys in moving for key in spelt(keys)), *_NEW_AT_A_RESTART}
        self._pods = frozenset(spelt(names.pod))
        self._devices = frozenset(spelt(names.device))
        self._users = frozenset(spelt([*names.namespace, *names.pod, *_OF_A_DEVICES_USER]))

    def among(self, keys: Collection[str]) -> tuple[str, ...]:
        is_cadvisors = "container" in keys and "id" in keys and not self._pods.isdisjoint(keys)
        of_a_life = _OF_A_CONTAINERS_LIFE if is_cadvisors else ()
        return tuple(key for key in keys if key in self._keys or key in of_a_life or _OWN_MARK.search(key))

    def take(
        self, labels: dict[str, str], is_of_host: bool, keys: Collection[str] | None = None
    ) -> tuple[dict[str, str], dict[str, str]]:
        """Removes from `labels` those that do not say what a series measures. Returns all of them, and those
        among them that say where its sender runs. `keys` is what `among` gives, if that is known."""
        users = self.users_among(labels) if is_of_host else []
        moving = self.among(labels) if keys is None else keys
        taken = {key: labels.pop(key) for key in (*moving, *users) if key in labels}
        address = {key: value for key, value in taken.items() if not (key in users or _OWN_MARK.search(key))}
        return taken, address

    def users_among(self, labels: Mapping[str, str]) -> list[str]:
        """Of a host's series: those that name the workload on its device, which a drain evicts.

        A series that names no device has none. There a namespace may be all that tells two exporters apart.
        """
        if not any(labels[key] for key in self._devices.intersection(labels)):
            return []
        return [key for key in labels if key in self._users]
