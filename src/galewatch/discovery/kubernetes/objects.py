"""The few fields that discovery reads of each kind of object. The decoder skips the rest."""

from collections.abc import Sequence
from datetime import datetime
from typing import Any

import msgspec
from msgspec import field

from galewatch.actuators.kubernetes.taint import CORDON_ANNOTATION
from galewatch.actuators.kubernetes.templates import HASH_LABEL, Template, digest_of
from galewatch.actuators.kubernetes.workloads import REVISION_LABEL

DEADLINE_MARGIN_S = 30.0
"""Where Kubernetes keeps the time too, it counts smaller steps as progress, such as an old pod's ending."""

WorkloadKey = tuple[str, str]
"""A kind, and `namespace/name`."""


class Fields(msgspec.Struct, rename="camel", gc=False):
    pass


class Metadata(Fields):
    name: str = ""
    namespace: str = ""
    uid: str = ""
    resource_version: str = ""
    labels: dict[str, str] = {}


class Object(Fields):
    """All that is read of a namespace, or of a watch's bookmark."""

    metadata: Metadata

    @property
    def key(self) -> str:
        return "/".join(filter(None, (self.metadata.namespace, self.metadata.name)))


class _Condition(Fields):
    type: str
    status: str


class NodeCondition(_Condition):
    last_heartbeat_time: datetime | None = None


class _Status(Fields):
    conditions: Sequence[_Condition] = []

    @property
    def is_ready(self) -> bool:
        return any(condition.type == "Ready" and condition.status == "True" for condition in self.conditions)


class _Address(Fields):
    address: str


class _NodeStatus(_Status):
    conditions: Sequence[NodeCondition] = []
    addresses: list[_Address] = []


class _Taint(Fields):
    key: str = ""


class _NodeSpec(Fields):
    unschedulable: bool = False
    taints: list[_Taint] = []


class _NodeAnnotations(Fields):
    cordoned_by: str = field(default="", name=CORDON_ANNOTATION)


class _NodeMetadata(Metadata):
    deletion_timestamp: str | None = None
    annotations: _NodeAnnotations = field(default_factory=_NodeAnnotations)


class Node(Object):
    metadata: _NodeMetadata
    spec: _NodeSpec = field(default_factory=_NodeSpec)
    status: _NodeStatus = field(default_factory=_NodeStatus)


class _Owner(Fields):
    kind: str
    name: str
    controller: bool = False


class _OwnedMetadata(Metadata):
    owner_references: list[_Owner] = []

    @property
    def controller(self) -> _Owner:
        return next((owner for owner in self.owner_references if owner.controller), _Owner("", ""))


class _Port(Fields):
    container_port: int


class _Container(Fields):
    ports: list[_Port] = []


class _PodSpec(Fields):
    containers: list[_Container]
    node_name: str = ""


class _ContainerStatus(Fields):
    name: str = ""
    image_id: str = field(default="", name="imageID")


class _PodStatus(_Status):
    container_statuses: list[_ContainerStatus] = []
    ip: str = field(default="", name="podIP")


class _PodMetadata(_OwnedMetadata):
    deletion_timestamp: str | None = None


class PodObject(Object):
    metadata: _PodMetadata
    spec: _PodSpec
    status: _PodStatus = field(default_factory=_PodStatus)

    @property
    def origin(self) -> tuple[WorkloadKey, str] | None:
        """The Deployment or StatefulSet that it serves, and its revision's name. None once it is ending."""
        metadata, owner = self.metadata, self.metadata.controller
        if metadata.deletion_timestamp is not None:
            return None
        # A Deployment names each ReplicaSet after itself and this label.
        if owner.kind == "ReplicaSet" and owner.name.endswith(
            suffix := f"-{metadata.labels.get(HASH_LABEL)}"
        ):
            return ("Deployment", f"{metadata.namespace}/{owner.name.removesuffix(suffix)}"), owner.name
        if owner.kind == "StatefulSet":
            return (owner.kind, f"{metadata.namespace}/{owner.name}"), metadata.labels.get(REVISION_LABEL, "")
        return None

    @property
    def images(self) -> str:
        """A digest of what its containers run, from whichever registry. Empty until all have pulled."""
        pulled = {one.name: one.image_id.rpartition(":")[2] for one in self.status.container_statuses}
        return digest_of(pulled) if pulled and all(pulled.values()) else ""

    @property
    def addresses(self) -> list[str]:
        ip = f"[{self.status.ip}]" if ":" in self.status.ip else self.status.ip
        ports = (port.container_port for container in self.spec.containers for port in container.ports)
        return [f"{ip}:{port}" for port in dict.fromkeys(ports)] if ip else []


class _RevisionAnnotations(Fields):
    number: str = field(default="", name="deployment.kubernetes.io/revision")


class _RevisionMetadata(_OwnedMetadata):
    creation_timestamp: datetime | None = None
    annotations: _RevisionAnnotations = field(default_factory=_RevisionAnnotations)


class _TemplateSpec(Fields):
    template: dict[str, Any]
    replicas: int = 1


class _RevisionData(Fields):
    spec: _TemplateSpec


class RevisionObject(Object):
    """A Deployment's ReplicaSet, which has a `spec`, or a ControllerRevision, which has `data`."""

    metadata: _RevisionMetadata
    spec: _TemplateSpec | None = None
    data: msgspec.Raw = msgspec.Raw()
    """Any controller may keep anything here."""
    revision: int = 0

    @property
    def workload(self) -> WorkloadKey | None:
        owner = self.metadata.controller
        is_followed = owner.kind == ("Deployment" if self.spec else "StatefulSet")
        return (owner.kind, f"{self.metadata.namespace}/{owner.name}") if is_followed else None

    @property
    def number(self) -> int:
        annotated = self.metadata.annotations.number
        return int(annotated) if annotated.isdecimal() and len(annotated) < 20 else self.revision

    @property
    def template(self) -> Template | None:
        """None if it holds none. The server does not check `data`."""
        try:
            return Template.of(
                (self.spec or msgspec.json.decode(self.data, type=_RevisionData).spec).template
            )
        except (msgspec.DecodeError, LookupError, TypeError, AttributeError, RecursionError):
            return None


class _OwnedSpec(Fields):
    template: msgspec.Raw = field(default=msgspec.Raw(), name="f:template")


class _Owned(Fields):
    spec: _OwnedSpec = field(default_factory=_OwnedSpec, name="f:spec")


class _Edit(Fields):
    """An entry of `managedFields`: the server's record of who set which fields, and when they last did."""

    time: datetime | None = None
    owned: _Owned = field(default_factory=_Owned, name="fieldsV1")


class _Annotations(Fields):
    depends_on: str = field(default="", name="galewatch.io/depends-on")
    progress_deadline: str = field(default="", name="galewatch.io/progress-deadline-seconds")


class _WorkloadMetadata(_OwnedMetadata):
    annotations: _Annotations = field(default_factory=_Annotations)
    managed_fields: list[_Edit] = []


class _RollingUpdate(Fields):
    partition: int = 0


class _UpdateStrategy(Fields):
    type: str = ""
    rolling_update: _RollingUpdate = field(default_factory=_RollingUpdate)


class _WorkloadSpec(_TemplateSpec):
    paused: bool = False
    min_ready_seconds: int = 0
    progress_deadline_seconds: int = 600
    """A StatefulSet has none, and gets a Deployment's default."""
    update_strategy: _UpdateStrategy = field(default_factory=_UpdateStrategy)


class _WorkloadCondition(Fields):
    type: str = ""
    reason: str = ""
    last_update_time: datetime | None = None


class _WorkloadStatus(Fields):
    observed_generation: int = 0
    replicas: int = 0
    conditions: list[_WorkloadCondition] = []


class WorkloadObject(Object):
    metadata: _WorkloadMetadata
    spec: _WorkloadSpec
    status: _WorkloadStatus = field(default_factory=_WorkloadStatus)

    @property
    def edited_at(self) -> float | None:
        """No earlier than the last edit that set a part of its template, but for the fraction of a second."""
        edits = self.metadata.managed_fields
        return max(
            (one.time.timestamp() for one in edits if one.time and one.owned.spec.template), default=None
        )

    @property
    def deadline_s(self) -> float:
        """How long its rollout may go without replacing a pod.

        Kubernetes's own verdict is not enough. It gives none for a StatefulSet, nor for a `Recreate` onto an
        existing ReplicaSet, and scaling or a crash loop renews its deadline for ever.
        """
        seconds, spec = self.metadata.annotations.progress_deadline, self.spec
        reasons = {one.reason for one in self.status.conditions if one.type == "Progressing"}
        margin_s = DEADLINE_MARGIN_S if reasons - {"NewReplicaSetAvailable"} else 0
        deadline_s = float(seconds if seconds.isdecimal() else spec.progress_deadline_seconds)
        return deadline_s + spec.min_ready_seconds + margin_s

    @property
    def is_frozen(self) -> bool:
        """A new template would not be rolled out."""
        return self.spec.paused or self.spec.update_strategy.type == "OnDelete"

    @property
    def stalled_at(self) -> float | None:
        """When a Deployment passed its progress deadline, if it has made no progress since."""
        for condition in self.status.conditions:
            if condition.reason == "ProgressDeadlineExceeded" and condition.last_update_time:
                return condition.last_update_time.timestamp()
        return None

    @property
    def least_pods(self) -> int:
        """How many a whole list has at least. It has fewer than it wants while they are recreated."""
        spec, status = self.spec, self.status
        return min(spec.replicas, status.replicas) if status.observed_generation else spec.replicas

    @property
    def held_back(self) -> int:
        """How many of its pods it is not to update just now."""
        return self.spec.replicas if self.is_frozen else self.spec.update_strategy.rolling_update.partition
