"""How Deployments and StatefulSets each keep their revisions, and how each tells of a rollout."""

import abc
from datetime import UTC, datetime
from typing import ClassVar

from galewatch.actuators.kubernetes.api import FIELD_MANAGER, Api, ApiError, Object, Page
from galewatch.actuators.kubernetes.change import annotations, controller, is_serving, labels
from galewatch.actuators.kubernetes.templates import HASH_LABEL

REVISION_ANNOTATION = "deployment.kubernetes.io/revision"
EARLIER_REVISIONS_ANNOTATION = "deployment.kubernetes.io/revision-history"
REVISION_LABEL = "controller-revision-hash"
PEERS_PAGE_SIZE = 20


class Workload(abc.ABC):
    """An object as it was read."""

    plural: ClassVar[str]

    def __init__(self, api: Api, found: Object) -> None:
        self._api, self._metadata = api, found["metadata"]
        self._spec, self._status = found["spec"], found.get("status", {})
        self.kind: str = found["kind"]

    @abc.abstractmethod
    async def history(self) -> dict[int, Object | None]:
        """The pod template of each revision. None for one that is known to have been deleted."""

    @abc.abstractmethod
    async def pods_lacking(self) -> int:
        """How many pods its controller is trying to create."""

    @property
    @abc.abstractmethod
    def standstill(self) -> str | None:
        """Why a new template would not be rolled out, if it would not."""

    @property
    @abc.abstractmethod
    def is_rolled_out(self) -> bool: ...

    @property
    def has_stalled(self) -> bool:
        return False

    async def pods_in_the_way(self) -> list[Object]:
        """Those that its controller waits for, although they are of a revision that it is to replace."""
        return []

    @property
    def progress(self) -> str:
        return f"{self._count('updatedReplicas')} of {self._spec['replicas']} replicas are updated"

    @property
    def obstacle(self) -> str:
        """Empty unless a person should hear of it, if it lasts."""
        conditions = self._status.get("conditions", ())
        failures = [each["message"] for each in conditions if each["type"] == "ReplicaFailure"]
        is_down = self._spec["replicas"] and not self._count("availableReplicas")
        return "; ".join(failures) or ("no pod is available" if is_down else "")

    @property
    def _is_observed(self) -> bool:
        return bool(self._count("observedGeneration") >= self._metadata["generation"])

    def _count(self, name: str) -> int:
        return int(self._status.get(name, 0))

    async def _owned(self, group: str, plural: str) -> list[Object]:
        found = await self._api.items(
            f"{group}/namespaces/{self._metadata['namespace']}/{plural}",
            labelSelector=_selector(self._spec),
        )
        return [each for each in found if controller(each).get("uid") == self._metadata["uid"]]


class Deployment(Workload):
    plural = "deployments"

    async def history(self) -> dict[int, Object | None]:
        templates: dict[int, Object] = {}
        for replica_set in await self._owned("apis/apps/v1", "replicasets"):
            template, found = replica_set["spec"]["template"], annotations(replica_set)
            labels(template).pop(HASH_LABEL, None)
            # A ReplicaSet gets a new number each time that its template is deployed again.
            numbers = (
                found.get(REVISION_ANNOTATION, ""),
                *found.get(EARLIER_REVISIONS_ANNOTATION, "").split(","),
            )
            templates |= {int(number): template for number in numbers if number.isdecimal()}
        return dict.fromkeys(number - 1 for number in templates) | templates

    async def pods_lacking(self) -> int:
        replica_sets = await self._owned("apis/apps/v1", "replicasets")
        return sum(max(0, each["spec"]["replicas"] - each["status"]["replicas"]) for each in replica_sets)

    @property
    def standstill(self) -> str | None:
        return "someone paused the Deployment" if self._spec.get("paused") else None

    @property
    def is_rolled_out(self) -> bool:
        counts = set(map(self._count, ("replicas", "updatedReplicas", "availableReplicas")))
        return self._is_observed and counts == {self._spec["replicas"]}

    @property
    def has_stalled(self) -> bool:
        """A stall of the bad deploy stays in the status until there is progress, so ours must be newer.

        Kubernetes keeps no time for a `Recreate` onto an existing ReplicaSet: it still calls that complete.
        """
        entries = self._metadata.get("managedFields", ())
        edited = max(
            (each.get("time", "") for each in entries if each.get("manager") == FIELD_MANAGER), default=""
        )
        reasons = {each.get("reason"): each["lastUpdateTime"] for each in self._status.get("conditions", ())}
        if edited and "NewReplicaSetAvailable" in reasons:
            waited = datetime.now(UTC) - datetime.fromisoformat(edited)
            return bool(
                self._is_observed and waited.total_seconds() > self._spec["progressDeadlineSeconds"] + 1
            )
        return bool(self._is_observed and reasons.get("ProgressDeadlineExceeded", "") > edited)


class StatefulSet(Workload):
    plural = "statefulsets"

    async def history(self) -> dict[int, Object | None]:
        """A revision that is deployed again forgets its old number, so a gap says nothing."""
        revisions = await self._owned("apis/apps/v1", "controllerrevisions")
        for revision in revisions:
            revision["data"]["spec"]["template"].pop("$patch", None)
        return {each["revision"]: each["data"]["spec"]["template"] for each in revisions}

    async def pods_lacking(self) -> int:
        return int(max(0, self._spec["replicas"] - self._count("replicas")))

    @property
    def standstill(self) -> str | None:
        if self._spec["updateStrategy"]["type"] == "OnDelete":
            return "the StatefulSet's update strategy is OnDelete, so only a person replaces its pods"
        return None

    @property
    def is_rolled_out(self) -> bool:
        replicas = self._spec["replicas"]
        held_back = self._spec["updateStrategy"].get("rollingUpdate", {}).get("partition", 0)
        return (
            self._is_observed
            and self._count("updatedReplicas") >= replicas - held_back
            and self._count("availableReplicas") == self._count("replicas") == replicas
        )

    async def pods_in_the_way(self) -> list[Object]:
        """Kubernetes calls this a forced rollback: it replaces no pod while any is not Ready."""
        return [
            pod
            for pod in (await self._owned("api/v1", "pods") if self._is_observed else ())
            if labels(pod).get(REVISION_LABEL) != self._status["updateRevision"]
            and "deletionTimestamp" not in pod["metadata"]
            and not is_serving(pod)
        ]


WORKLOADS: dict[str, type[Workload]] = {"Deployment": Deployment, "StatefulSet": StatefulSet}
"""By kind. If one of each has the same name, the first is the service."""


async def serves_elsewhere(api: Api, pod: Object) -> bool:
    """Whether the pod's Deployment or StatefulSet has a ready pod on another node."""
    owner, namespace = controller(pod), pod["metadata"]["namespace"]
    kind, name = owner.get("kind", ""), owner.get("name", "")
    if kind == "ReplicaSet":
        kind, name = "Deployment", name.removesuffix(f"-{labels(pod).get(HASH_LABEL)}")
    if kind not in WORKLOADS:
        return False
    try:
        workload = await api.get(f"apis/apps/v1/namespaces/{namespace}/{WORKLOADS[kind].plural}/{name}")
    except ApiError as error:
        if not error.permanent:
            raise
        return False
    async for page in api.pages(
        f"api/v1/namespaces/{namespace}/pods",
        Page[Object],
        PEERS_PAGE_SIZE,
        labelSelector=_selector(workload["spec"]),
        fieldSelector=f"spec.nodeName!={pod['spec']['nodeName']},status.phase=Running",
    ):
        if any(map(is_serving, page.items)):
            return True
    return False


def _selector(spec: Object) -> str:
    return ",".join(f"{name}={value}" for name, value in spec["selector"].get("matchLabels", {}).items())
