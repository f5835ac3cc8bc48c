"""The few fields that discovery reads of each kind of object. The decoder skips the rest."""

from datetime import datetime

import msgspec
from msgspec import field

from galewatch.actuators.kubernetes.templates import VERSION_LABEL, version_of


class Fields(msgspec.Struct, rename="camel", gc=False):
    pass


class Metadata(Fields):
    name: str = ""
    namespace: str = ""
    resource_version: str = ""
    labels: dict[str, str] = {}


class Object(Fields):
    """All that is read of a namespace, or of a watch's bookmark."""

    metadata: Metadata

    @property
    def key(self) -> str:
        return "/".join(filter(None, (self.metadata.namespace, self.metadata.name)))


class _Address(Fields):
    address: str


class _NodeStatus(Fields):
    addresses: list[_Address] = []


class Node(Object):
    status: _NodeStatus = field(default_factory=_NodeStatus)


class _Port(Fields):
    container_port: int


class _Container(Fields):
    name: str
    image: str = ""
    ports: list[_Port] = []


class _PodSpec(Fields):
    containers: list[_Container]
    node_name: str = ""


class _PodStatus(Fields):
    ip: str = field(default="", name="podIP")


class _Owner(Fields):
    kind: str
    name: str
    controller: bool = False


class _PodMetadata(Metadata):
    owner_references: list[_Owner] = []
    deletion_timestamp: str | None = None


class Pod(Object):
    metadata: _PodMetadata
    spec: _PodSpec
    status: _PodStatus = field(default_factory=_PodStatus)

    @property
    def workload(self) -> tuple[str, str] | None:
        """The kind and the key of the Deployment or StatefulSet that it serves. None once it is ending."""
        metadata = self.metadata
        for owner in metadata.owner_references if metadata.deletion_timestamp is None else ():
            # A Deployment names each ReplicaSet after itself and this label, so those need not be watched.
            suffix = f"-{metadata.labels.get('pod-template-hash')}"
            if owner.controller and owner.kind == "ReplicaSet" and owner.name.endswith(suffix):
                return "Deployment", f"{metadata.namespace}/{owner.name.removesuffix(suffix)}"
            if owner.controller and owner.kind == "StatefulSet":
                return "StatefulSet", f"{metadata.namespace}/{owner.name}"
        return None

    @property
    def aliases(self) -> tuple[str, ...]:
        ip = f"[{self.status.ip}]" if ":" in self.status.ip else self.status.ip
        ports = (port.container_port for container in self.spec.containers for port in container.ports)
        return self.key, *(f"{ip}:{port}" for port in ports if ip)


class _OwnedMetadata(Fields):
    labels: dict[str, msgspec.Raw] = field(default={}, name="f:labels")


class _OwnedPodSpec(Fields):
    containers: dict[str, dict[str, msgspec.Raw]] = field(default={}, name="f:containers")


class _OwnedTemplate(Fields):
    metadata: _OwnedMetadata = field(default_factory=_OwnedMetadata, name="f:metadata")
    spec: _OwnedPodSpec = field(default_factory=_OwnedPodSpec, name="f:spec")


class _OwnedSpec(Fields):
    template: _OwnedTemplate = field(default_factory=_OwnedTemplate, name="f:template")


class _Owned(Fields):
    spec: _OwnedSpec = field(default_factory=_OwnedSpec, name="f:spec")


class Edit(Fields):
    """An entry of `managedFields`: the server's record of who set which fields, and when they last did."""

    manager: str = ""
    time: datetime | None = None
    owned: _Owned = field(default_factory=_Owned, name="fieldsV1")


class _Annotations(Fields):
    depends_on: str = field(default="", name="galewatch.io/depends-on")


class _WorkloadMetadata(Metadata):
    annotations: _Annotations = field(default_factory=_Annotations)
    managed_fields: list[Edit] = []


class _Template(Fields):
    metadata: Metadata
    spec: _PodSpec


class _WorkloadSpec(Fields):
    template: _Template
    replicas: int = 1
    paused: bool = False


class Workload(Object):
    metadata: _WorkloadMetadata
    spec: _WorkloadSpec

    @property
    def version(self) -> str:
        return version_of(self.spec.template.metadata.labels, self.spec.template.spec.containers[0].image)

    @property
    def version_edit(self) -> Edit | None:
        """The edit that set the field which gives the version. Whoever set the same value later shares it."""
        template = self.spec.template
        container = f'k:{{"name":"{template.spec.containers[0].name}"}}'

        def sets_version(owned: _OwnedTemplate) -> bool:
            if VERSION_LABEL in template.metadata.labels:
                return f"f:{VERSION_LABEL}" in owned.metadata.labels
            return "f:image" in owned.spec.containers.get(container, ())

        edits = (edit for edit in self.metadata.managed_fields if sets_version(edit.owned.spec.template))
        return min(edits, key=lambda edit: edit.time.timestamp() if edit.time else 0, default=None)
