"""Finds out whether the cluster still has what a pod template needs in order to start.

A deployer deletes what its release no longer uses, and a rollout may stop a serving pod before it starts the
next. So no action rolls a template out until all that the template names has been looked up. Each answer is
yes, no or unknown. A no refuses the rollout, and an unknown refuses one that would stop a serving pod first.
"""

import math

from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.change import ChangeDeclined, is_name, some_of
from galewatch.actuators.kubernetes.references import (
    SETTING,
    Reference,
    has_unmounted_volume,
    mounted_by_sidecars,
    pull_secrets,
    references,
)
from galewatch.actuators.kubernetes.workloads import WORKLOADS

_DEVICE_APIS = [f"apis/resource.k8s.io/{version}/namespaces/{{}}" for version in ("v1", "v1beta2", "v1beta1")]
_COLLECTIONS = {
    "ConfigMap": ["api/v1/namespaces/{}/configmaps"],
    "Secret": ["api/v1/namespaces/{}/secrets"],
    "PersistentVolumeClaim": ["api/v1/namespaces/{}/persistentvolumeclaims"],
    "ServiceAccount": ["api/v1/namespaces/{}/serviceaccounts"],
    "PriorityClass": ["apis/scheduling.k8s.io/v1/priorityclasses"],
    "RuntimeClass": ["apis/node.k8s.io/v1/runtimeclasses"],
    "StorageClass": ["apis/storage.k8s.io/v1/storageclasses"],
    "ResourceClaim": [f"{api}/resourceclaims" for api in _DEVICE_APIS],
    "ResourceClaimTemplate": [f"{api}/resourceclaimtemplates" for api in _DEVICE_APIS],
    "SecretProviderClass": ["apis/secrets-store.csi.x-k8s.io/v1/namespaces/{}/secretproviderclasses"],
}
"""By kind: its path in each version of its API that a cluster may serve."""


async def check_can_start(api: Api, target: Object, template: Object, version: str) -> None:
    """Declines to roll the template out if that could trade a serving pod for one that cannot start.

    What is unknown counts as present only if the workload's present template needs it too. That the old
    version's pods still run proves nothing, since a pod outlives what it was started with.
    """
    workload, present = WORKLOADS[target["kind"]](api, target), target["spec"]["template"]
    pods = await workload.pods() if has_unmounted_volume(template) else []
    also_mounted = mounted_by_sidecars(template, present, pods)
    needed = references(target, template, also_mounted)
    # No Secret ever had an impossible name, so the version has always done without it.
    wanted = needed | {secret for secret in pull_secrets(template) if is_name(secret.name)}
    gone, unknown = await _look_up(api, target["metadata"]["namespace"], wanted)
    if missing := _in_words(gone & needed):
        raise ChangeDeclined(f"{version} cannot start without {missing}, which must be restored")
    in_use = references(target, present, also_mounted) | pull_secrets(present)
    in_use |= {Reference(reference.kind, reference.name) for reference in in_use}
    if not (doubtful := (gone | unknown) - in_use) or not _stops_a_pod_first(target):
        return
    if not await workload.serves_from_other_than(template):
        return
    risk = f"it would stop a serving pod first, and {version}"
    if lost := _in_words(doubtful & gone):
        raise ChangeDeclined(f"{risk} may be unable to pull its image without {lost}, which must be restored")
    kinds = {reference.kind for reference in doubtful}
    files = " and ".join(sorted({"read-secrets.yaml" if kind == "Secret" else "rbac.yaml" for kind in kinds}))
    remedy = "cannot check it, but" if SETTING in kinds else f"could check it with the rights in {files}, and"
    raise ChangeDeclined(
        f"{risk} needs {_in_words(doubtful)}, which may have been deleted. Check that, and roll back"
        f" yourself. The agent {remedy} need not for a Deployment with maxUnavailable: 0"
    )


async def _look_up(api: Api, namespace: str, needed: set[Reference]) -> tuple[set[Reference], set[Reference]]:
    """Returns those that are certainly gone, and those that are not certainly there."""
    gone, unknown = set[Reference](), set[Reference]()
    for kind, name in sorted({reference[:2] for reference in needed}):
        wanted = {reference for reference in needed if reference[:2] == (kind, name)}
        if (found := await _find(api, namespace, kind, name)) is None:
            unknown |= wanted
        else:
            gone.update(reference for reference in wanted if not (found and _provides(found, reference)))
    return gone, unknown


async def _find(api: Api, namespace: str, kind: str, name: str) -> Object | None:
    """The object, an empty one if there is certainly none, or None if that is unknown."""
    for collection in _COLLECTIONS.get(kind, ()):
        if not is_name(name):
            return {}
        try:
            return await api.get(f"{collection.format(namespace)}/{name}")
        except ApiError as error:
            if error.gone:
                return {}
            if not error.permanent:
                raise
    return None


def _in_words(some: set[Reference]) -> str:
    return some_of(list(dict.fromkeys(map(str, sorted(some)))))


def _provides(found: Object, reference: Reference) -> bool:
    if reference.kind in ("PersistentVolumeClaim", "ResourceClaim"):  # No new pod may use a deleted one.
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
