"""What each kind of action does to its Kubernetes object. `actuator.py` makes each happen at most once."""

import abc
import asyncio
import logging
import re
from datetime import UTC, datetime, timedelta
from typing import ClassVar

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.kubernetes.api import FIELD_MANAGER, Api, ApiError, Object

log = logging.getLogger(__name__)

CORDON_ANNOTATION = "galewatch.io/cordoned-by"
QUOTA_NAME = "galewatch-throttle"
VERSION_LABEL = "app.kubernetes.io/version"
LIVE_PODS = "status.phase!=Succeeded,status.phase!=Failed"
# A dead kubelet never confirms a deletion, so a drain stops waiting this long after a pod's grace period.
DELETION_PATIENCE = timedelta(seconds=60)

_NAME = re.compile(r"[a-z0-9]([-.a-z0-9]{0,251}[a-z0-9])?")


class Declined(Exception):
    """The action must not be done to the object as it stands. The message says why."""


class Change(abc.ABC):
    """One edit to one object, and perhaps work that follows from it."""

    outcome_of_edit: ClassVar[Outcome] = Outcome.DONE

    def __init__(self, api: Api, attempt: Attempt) -> None:
        self.api = api
        self.attempt = attempt
        self.collection, self.name = self.locate(attempt.target)

    @abc.abstractmethod
    def locate(self, target: str) -> tuple[str, str]:
        """The path of the object's collection, and its name."""

    async def read(self) -> Object:
        return await self.api.get(f"{self.collection}/{self.name}")

    @abc.abstractmethod
    async def edit(self, target: Object) -> None:
        """Edit the object in memory, or raise `Declined`. Writes nothing."""

    async def advance(self, target: Object) -> Outcome:
        """Carry on after the edit was written. Any machine may call this, any number of times."""
        return Outcome.DONE


class _NodeChange(Change):
    def locate(self, target: str) -> tuple[str, str]:
        return "api/v1/nodes", _checked(target)


class Drain(_NodeChange):
    outcome_of_edit = Outcome.RUNNING

    async def edit(self, target: Object) -> None:
        if not target["spec"].get("unschedulable"):
            target["spec"]["unschedulable"] = True
            target["metadata"].setdefault("annotations", {})[CORDON_ANNOTATION] = self.attempt.id

    async def advance(self, target: Object) -> Outcome:
        pods = await self.api.items("api/v1/pods", fieldSelector=f"spec.nodeName={self.name},{LIVE_PODS}")
        # Look at the node after the pods. A process that is paused anywhere in here can then evict only
        # pods that were on the node while this drain stood.
        node = await self.read()
        if node["metadata"].get("labels") != target["metadata"]["labels"]:
            return Outcome.RUNNING
        if not node["spec"].get("unschedulable"):
            log.warning("someone uncordoned node %s, so its drain stops", self.name)
            return Outcome.FAILED
        remaining = [pod["metadata"] for pod in pods if _must_leave(pod["metadata"])]
        evictions = [self._evict(pod) for pod in remaining if "deletionTimestamp" not in pod]
        for error in await asyncio.gather(*evictions, return_exceptions=True):
            if error is not None:
                raise error
        return Outcome.RUNNING if remaining else Outcome.DONE

    async def _evict(self, pod: Object) -> None:
        eviction = {
            "apiVersion": "policy/v1",
            "kind": "Eviction",
            "metadata": {"name": pod["name"], "namespace": pod["namespace"]},
            "deleteOptions": {"preconditions": {"uid": pod["uid"]}},  # Spares a replacement of the same name.
        }
        try:
            await self.api.create(
                f"api/v1/namespaces/{pod['namespace']}/pods/{pod['name']}/eviction", eviction
            )
        except ApiError as error:
            if error.status not in (404, 409, 429):  # Gone, replaced, or held by a disruption budget.
                raise


class Undrain(_NodeChange):
    async def edit(self, target: Object) -> None:
        we_cordoned = target["metadata"].get("annotations", {}).pop(CORDON_ANNOTATION, None) is not None
        if target["spec"].pop("unschedulable", False) and (not we_cordoned or _cordoned_by_another(target)):
            raise Declined("someone else cordoned the node")


class Rollback(Change):
    outcome_of_edit = Outcome.RUNNING

    def locate(self, target: str) -> tuple[str, str]:
        namespace, name = target.split("/", 1) if "/" in target else (self.api.default_namespace, target)
        return f"apis/apps/v1/namespaces/{_checked(namespace)}/deployments", _checked(name)

    async def edit(self, target: Object) -> None:
        bad, good = self.attempt.params.get("from"), self.attempt.params.get("to")
        if _version(target) != bad:
            raise Declined(f"the Deployment is at version {_version(target)!r}, not {bad!r}")
        if target["spec"].get("paused"):
            raise Declined("someone paused the Deployment")
        labels = target["spec"]["selector"].get("matchLabels", {})
        replica_sets = await self.api.items(
            f"apis/apps/v1/namespaces/{target['metadata']['namespace']}/replicasets",
            labelSelector=",".join(f"{name}={value}" for name, value in labels.items()),
        )
        revisions = [
            each
            for each in replica_sets
            if _controller(each["metadata"]).get("uid") == target["metadata"]["uid"]
            and _version(each) == good
        ]
        if not revisions:
            raise Declined(f"the Deployment has no revision at version {good!r}")
        template = max(revisions, key=_revision)["spec"]["template"]
        template["metadata"]["labels"].pop("pod-template-hash", None)
        target["spec"]["template"] = template

    async def advance(self, target: Object) -> Outcome:
        if _version(target) != self.attempt.params.get("to"):
            log.warning("someone changed Deployment %s during its rollback", self.attempt.target)
            return Outcome.FAILED
        status = target["status"]
        if status.get("observedGeneration", 0) < target["metadata"]["generation"]:
            return Outcome.RUNNING
        counts = {status.get(count, 0) for count in ("replicas", "updatedReplicas", "availableReplicas")}
        if counts == {target["spec"]["replicas"]}:
            return Outcome.DONE
        stuck = any(each.get("reason") == "ProgressDeadlineExceeded" for each in status.get("conditions", ()))
        return Outcome.FAILED if stuck else Outcome.RUNNING


class _QuotaChange(Change):
    """Uses a quota of our own, so that the tenant's other quotas are never touched."""

    def locate(self, target: str) -> tuple[str, str]:
        return f"api/v1/namespaces/{_checked(target)}/resourcequotas", QUOTA_NAME

    async def read(self) -> Object:
        try:
            return await super().read()
        except ApiError as error:
            if error.status != 404:
                raise
            return {"apiVersion": "v1", "kind": "ResourceQuota", "metadata": {"name": QUOTA_NAME}}


class Throttle(_QuotaChange):
    async def edit(self, target: Object) -> None:
        pods = await self.api.items(f"api/v1/namespaces/{self.attempt.target}/pods", fieldSelector=LIVE_PODS)
        target["spec"] = {"hard": {"pods": str(len(pods))}}


class Unthrottle(_QuotaChange):
    async def edit(self, target: Object) -> None:
        target["spec"] = {}  # The empty quota stays, because it holds the fence.


CHANGES: dict[str, type[Change]] = {
    "drain_host": Drain,
    "undrain_host": Undrain,
    "rollback_deploy": Rollback,
    "throttle_tenant": Throttle,
    "unthrottle_tenant": Unthrottle,
}


def _checked(name: str) -> str:
    """A name goes into a path, where an empty or odd one could mean another object, or all of them."""
    if not _NAME.fullmatch(name):
        raise Declined(f"{name!r} is not a Kubernetes name")
    return name


def _controller(metadata: Object) -> Object:
    return next((owner for owner in metadata.get("ownerReferences", ()) if owner.get("controller")), {})


def _must_leave(pod: Object) -> bool:
    """Pods that are tied to their node stay, and so do those that nothing would recreate."""
    if _controller(pod).get("kind") in (None, "DaemonSet", "Node"):
        return False
    deadline = pod.get("deletionTimestamp")
    return deadline is None or datetime.now(UTC) < datetime.fromisoformat(deadline) + DELETION_PATIENCE


def _cordoned_by_another(node: Object) -> bool:
    """Our annotation survives a person's uncordon and cordon, but the server records who last set a field."""
    return any(
        entry["manager"] != FIELD_MANAGER and "f:unschedulable" in entry.get("fieldsV1", {}).get("f:spec", {})
        for entry in node["metadata"].get("managedFields", ())
    )


def _version(workload: Object) -> str:
    """The pod template's version label, or else its first container's image tag."""
    template = workload["spec"]["template"]
    image = template["spec"]["containers"][0]["image"]
    tag = image.partition("@")[0].rpartition("/")[2].partition(":")[2]
    return str(template["metadata"]["labels"].get(VERSION_LABEL, tag))


def _revision(replica_set: Object) -> int:
    return int(replica_set["metadata"].get("annotations", {}).get("deployment.kubernetes.io/revision", 0))
