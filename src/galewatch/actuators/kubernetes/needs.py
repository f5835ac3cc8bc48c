"""Finds what a pod template needs in order to start, and whether the cluster still has it.

A deployer deletes what its release no longer uses, and a rollout may stop a serving pod before it starts the
next. So no action rolls a template out until all that the template names has been looked up.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.change import ChangeDeclined, checked, some_of
from galewatch.actuators.kubernetes.workloads import WORKLOADS

_COLLECTIONS = {
    "ConfigMap": "api/v1/namespaces/{}/configmaps",
    "Secret": "api/v1/namespaces/{}/secrets",
    "PersistentVolumeClaim": "api/v1/namespaces/{}/persistentvolumeclaims",
    "ServiceAccount": "api/v1/namespaces/{}/serviceaccounts",
    "PriorityClass": "apis/scheduling.k8s.io/v1/priorityclasses",
    "RuntimeClass": "apis/node.k8s.io/v1/runtimeclasses",
}
_REFERENCE_FIELDS = {
    **dict.fromkeys(("configMap", "configMapRef", "configMapKeyRef"), "ConfigMap"),
    **dict.fromkeys(("secret", "secretRef", "secretKeyRef", "nodePublishSecretRef"), "Secret"),
    "persistentVolumeClaim": "PersistentVolumeClaim",
}
_NAME_FIELDS = {
    "serviceAccountName": "ServiceAccount",
    "priorityClassName": "PriorityClass",
    "runtimeClassName": "RuntimeClass",
}


class Reference(NamedTuple):
    """An object without which a pod cannot start."""

    kind: str
    name: str
    key: str = ""
    """A key that a ConfigMap or Secret must have."""

    def __str__(self) -> str:
        return f"the key {self.key} of " * bool(self.key) + f"the {self.kind} {self.name}"


async def check_can_start(api: Api, target: Object, template: Object, version: str) -> None:
    """Declines to roll the template out if that could trade a serving pod for one that cannot start.

    What the agent may not read counts as present only if the workload's present template needs it too. That
    the old version's pods still run proves nothing, since a pod outlives what it was started with.
    """
    needed, present = references(target, template), target["spec"]["template"]
    gone, unreadable = await _look_up(api, target["metadata"]["namespace"], needed | _pull_secrets(template))
    if missing := _in_words(gone & needed):
        raise ChangeDeclined(f"{version} cannot start without {missing}, which must be restored")
    in_use = references(target, present) | _pull_secrets(present)
    in_use |= {Reference(reference.kind, reference.name) for reference in in_use}
    if not (doubtful := (gone | unreadable) - in_use) or not _stops_a_pod_first(target):
        return
    if not await WORKLOADS[target["kind"]](api, target).serves_from_other_than(template):
        return
    risk = f"it would stop a serving pod first, and {version}"
    if lost := _in_words(doubtful & gone):
        raise ChangeDeclined(f"{risk} may be unable to pull its image without {lost}, which must be restored")
    files = {"read-secrets.yaml" if reference.kind == "Secret" else "rbac.yaml" for reference in doubtful}
    raise ChangeDeclined(
        f"{risk} needs {_in_words(doubtful)}, which may have been deleted. Check that, and roll back"
        f" yourself. The agent could check it with the rights in {' and '.join(sorted(files))}, and need"
        " not for a Deployment with maxUnavailable: 0"
    )


async def _look_up(api: Api, namespace: str, needed: set[Reference]) -> tuple[set[Reference], set[Reference]]:
    """Returns those that are gone, and those that the agent may not read."""
    gone, unreadable = set[Reference](), set[Reference]()
    for kind, name in sorted({reference[:2] for reference in needed}):
        wanted = {reference for reference in needed if reference[:2] == (kind, name)}
        try:
            found = await api.get(f"{_COLLECTIONS[kind].format(namespace)}/{checked(name)}")
        except ApiError as error:
            if not (error.gone or error.status == 403):
                raise
            (gone if error.gone else unreadable).update(wanted)
        else:
            gone.update(reference for reference in wanted if not _provides(found, reference))
    return gone, unreadable


def _in_words(some: set[Reference]) -> str:
    return some_of(list(map(str, sorted(some))))


def _pull_secrets(template: Object) -> set[Reference]:
    """A pod may start without these, if its image is public or is on its node already."""
    listed = template["spec"].get("imagePullSecrets", ())
    return {Reference("Secret", secret["name"]) for secret in listed if secret.get("name")}


def references(workload: Object, template: Object) -> set[Reference]:
    """A StatefulSet makes its own claims, which take the place of the volumes with their names."""
    pod = template["spec"]
    claimed = {claim["metadata"]["name"] for claim in workload["spec"].get("volumeClaimTemplates", ())}
    volumes = [volume for volume in pod.get("volumes", ()) if volume["name"] not in claimed]
    named = {Reference(kind, pod[field]) for field, kind in _NAME_FIELDS.items() if pod.get(field)}
    return named.union(_references_in(pod | {"volumes": volumes}))


def _references_in(part: object) -> Iterator[Reference]:
    if isinstance(part, dict):
        for field, kind in _REFERENCE_FIELDS.items():
            if isinstance(source := part.get(field), dict) and not source.get("optional"):
                name = source.get("name") or source.get("secretName") or source.get("claimName", "")
                yield from (
                    Reference(kind, name, item.get("key", "")) for item in source.get("items") or [source]
                )
    for inner in part.values() if isinstance(part, dict) else part if isinstance(part, list) else ():
        yield from _references_in(inner)


def _provides(found: Object, reference: Reference) -> bool:
    if reference.kind == "PersistentVolumeClaim":  # No new pod may use one that is being deleted.
        return "deletionTimestamp" not in found["metadata"]
    return not reference.key or any(reference.key in found.get(field, ()) for field in ("data", "binaryData"))


def _stops_a_pod_first(workload: Object) -> bool:
    """Only a Deployment that may have no pod unavailable waits for each replacement to be ready."""
    spec = workload["spec"]
    if not (rolling := spec.get("strategy", {}).get("rollingUpdate")):
        return True
    unavailable = _pods(rolling["maxUnavailable"], spec["replicas"])
    # Kubernetes rounds the first down and the second up, and allows one unavailable pod if both come to 0.
    return math.floor(unavailable) > 0 or math.ceil(_pods(rolling["maxSurge"], spec["replicas"])) == 0


def _pods(amount: int | str, replicas: int) -> float:
    return int(amount.removesuffix("%")) * replicas / 100 if isinstance(amount, str) else amount
