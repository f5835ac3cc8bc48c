"""Reads what a pod template needs from outside itself. `needs.py` finds out whether that is still there.

Only the fields that are listed here are known to need nothing, or to name an object that can be looked up.
Any other, such as a later Kubernetes may add, needs something unknown.
"""

import json
from collections.abc import Iterator
from typing import NamedTuple

from galewatch.actuators.kubernetes.api import Object

SETTING = "setting"
"""The kind of a reference that cannot be looked up."""
SECRETS_STORE_DRIVER = "secrets-store.csi.k8s.io"

PLAIN_POD_FIELDS = frozenset(
    {
        *("activeDeadlineSeconds", "affinity", "automountServiceAccountToken", "dnsConfig", "dnsPolicy"),
        *("enableServiceLinks", "hostAliases", "hostIPC", "hostNetwork", "hostPID", "hostUsers", "hostname"),
        *("hostnameOverride", "nodeSelector", "os", "overhead", "preemptionPolicy", "priority", "resources"),
        *("readinessGates", "restartPolicy", "schedulingGates", "securityContext", "setHostnameAsFQDN"),
        *("shareProcessNamespace", "subdomain", "terminationGracePeriodSeconds", "tolerations"),
        "topologySpreadConstraints",
    }
)
PLAIN_CONTAINER_FIELDS = frozenset(
    {
        *("args", "command", "image", "imagePullPolicy", "lifecycle", "livenessProbe", "name", "ports"),
        *("readinessProbe", "resizePolicy", "resources", "restartPolicy", "restartPolicyRules", "stdin"),
        *("securityContext", "startupProbe", "stdinOnce", "terminationMessagePath", "tty", "volumeDevices"),
        *("terminationMessagePolicy", "volumeMounts", "workingDir"),
    }
)
_PLAIN_SOURCE_FIELDS = frozenset(
    {
        *("name", "value", "prefix", "fieldRef", "resourceFieldRef", "fileKeyRef", "defaultMode"),
        *("emptyDir", "downwardAPI", "serviceAccountToken", "hostPath", "image"),
    }
)
"""Of a variable, a volume, or one source of either."""
_KINDS_BY_NAME = {
    **dict.fromkeys(("serviceAccountName", "serviceAccount"), "ServiceAccount"),
    "priorityClassName": "PriorityClass",
    "runtimeClassName": "RuntimeClass",
    "resourceClaimName": "ResourceClaim",
    "resourceClaimTemplateName": "ResourceClaimTemplate",
}
_KINDS_BY_SOURCE = {
    **dict.fromkeys(("configMap", "configMapRef", "configMapKeyRef"), "ConfigMap"),
    **dict.fromkeys(("secret", "secretRef", "secretKeyRef", "nodePublishSecretRef"), "Secret"),
    "persistentVolumeClaim": "PersistentVolumeClaim",
}
_CLAIMS = frozenset({"persistentVolumeClaim", "ephemeral"})


class Reference(NamedTuple):
    """Something without which a pod cannot start."""

    kind: str
    name: str
    key: str = ""
    """A key that a ConfigMap or Secret must have, or a setting's value."""

    def __str__(self) -> str:
        if self.kind == SETTING:  # Its value may be private.
            return f"whatever its {self.name} refers to"
        return f"the key {self.key} of " * bool(self.key) + f"the {self.kind} {self.name}"


def references(workload: Object, template: Object, also_mounted: set[str]) -> set[Reference]:
    pod = template["spec"]
    return set(_of_pod(pod | {"volumes": _volumes_in_use(workload, pod, also_mounted)}))


def has_unmounted_volume(template: Object) -> bool:
    return bool(_volume_names(template) - _mounted_by(_containers(template["spec"])))


def mounted_by_sidecars(template: Object, present: Object, pods: list[Object]) -> set[str]:
    """The volumes that containers which a webhook injects would mount, as far as the present pods show.

    They cannot show it of a volume that the present template has dropped, so that counts as mounted.
    """
    own = {container.get("name") for one in (template, present) for container in _containers(one["spec"])}
    injected = [one for pod in pods for one in _containers(pod["spec"]) if one["name"] not in own]
    return _mounted_by(injected) | (_volume_names(template) - _volume_names(present)) if injected else set()


def pull_secrets(template: Object) -> set[Reference]:
    """A pod may start without these, if its image is public or is on its node already."""
    listed = template["spec"].get("imagePullSecrets", ())
    return {Reference("Secret", secret.get("name", "")) for secret in listed}


def _containers(pod: Object) -> list[Object]:
    return [*pod.get("containers", ()), *pod.get("initContainers", ())]


def _volume_names(template: Object) -> set[str]:
    return {volume["name"] for volume in template["spec"].get("volumes", ())}


def _mounted_by(containers: list[Object]) -> set[str]:
    return {
        mount["name"]
        for container in containers
        for mount in (*container.get("volumeMounts", ()), *container.get("volumeDevices", ()))
    }


def _volumes_in_use(workload: Object, pod: Object, also_mounted: set[str]) -> list[Object]:
    """The kubelet skips a volume that no container uses, but the scheduler waits for every claim.

    A StatefulSet makes its own claims, which take the place of the volumes with their names.
    """
    replaced = {claim["metadata"]["name"] for claim in workload["spec"].get("volumeClaimTemplates", ())}
    mounted = _mounted_by(_containers(pod)) | also_mounted
    return [
        volume
        for volume in pod.get("volumes", ())
        if volume["name"] not in replaced and (volume["name"] in mounted or _CLAIMS & volume.keys())
    ]


def _of_pod(pod: Object) -> Iterator[Reference]:
    for field, value in pod.items():
        if field in ("containers", "initContainers"):
            for container in value:
                yield from _of_fields(container, PLAIN_CONTAINER_FIELDS)
        elif field != "imagePullSecrets" and (field, value) != ("schedulerName", "default-scheduler"):
            yield from _of_fields({field: value}, PLAIN_POD_FIELDS)


def _of_fields(part: Object, plain: frozenset[str] = _PLAIN_SOURCE_FIELDS) -> Iterator[Reference]:
    for field, value in part.items():
        if field in plain or value in (None, "", []):
            continue
        if field in _KINDS_BY_NAME:
            yield Reference(_KINDS_BY_NAME[field], value)
        elif field in _KINDS_BY_SOURCE:
            yield from _of_source(_KINDS_BY_SOURCE[field], value)
        elif field in ("env", "envFrom", "volumes", "sources", "resourceClaims"):
            for inner in value:
                yield from _of_fields(inner)
        elif field in ("valueFrom", "projected"):
            yield from _of_fields(value)
        else:
            yield from _of_driver(field, value)


def _of_source(kind: str, source: Object) -> Iterator[Reference]:
    if not source.get("optional"):
        name = source.get("name") or source.get("secretName") or source.get("claimName", "")
        yield from (Reference(kind, name, item.get("key", "")) for item in source.get("items") or [source])


def _of_driver(field: str, value: object) -> Iterator[Reference]:
    """A volume that a driver provides, or a field that is not known at all."""
    if isinstance(value, dict):
        yield from _of_fields({name: value[name] for name in value.keys() & _KINDS_BY_SOURCE.keys()})
    match field, value:
        case "azureFile", {"secretName": str(name)}:
            yield Reference("Secret", name)
        case "csi", {"driver": driver, "volumeAttributes": {"secretProviderClass": str(name)}} if (
            driver == SECRETS_STORE_DRIVER
        ):
            yield Reference("SecretProviderClass", name)
        case "ephemeral", {"volumeClaimTemplate": {"spec": dict(claim)}}:
            if class_name := claim.get("storageClassName"):
                yield Reference("StorageClass", class_name)
            yield from _of_fields(
                claim, frozenset({"accessModes", "resources", "storageClassName", "volumeMode"})
            )
        case _:
            yield Reference(SETTING, field, json.dumps(value, sort_keys=True))
