"""Throttle a tenant with a quota of our own, so that its other quotas are never touched.

The quota stops the namespace from growing. It must not stop a workload from replacing its pods, which a
rolling update does by starting new ones first. So the throttle records each workload's size, and while it is
in force, room is lent to a workload that is within that size and its rollout's surge.
"""

from collections import defaultdict
from dataclasses import dataclass

from galewatch.actuators.base import Outcome, Reply
from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.change import LIVE_PODS, Change, annotations, checked, controller

QUOTA_NAME = "galewatch-throttle"
LIMIT_ANNOTATION = "galewatch.io/throttled-at"  # The limit to go back to. Present only while it is raised.
SIZES_ANNOTATION = "galewatch.io/sizes"  # Such as "web=3 db=1".
SIZES_CHARACTERS_MAX = 200_000  # An object's annotations may hold 256 KiB.
DESIRED_ANNOTATION = "deployment.kubernetes.io/desired-replicas"


class _QuotaChange(Change):
    def locate(self, target: str) -> tuple[str, str]:
        return _quotas(checked(target)), QUOTA_NAME

    async def read(self) -> Object:
        return await _read_quota(self.api, self.attempt.target)


class Throttle(_QuotaChange):
    async def edit(self, target: Object) -> Reply:
        namespace = self.attempt.target
        pods = await self.api.items(f"api/v1/namespaces/{namespace}/pods", fieldSelector=LIVE_PODS)
        _set_limit(target, str(len(pods)))
        demands = await _demands(self.api, namespace)
        sizes = " ".join(f"{name}={demand.has}" for name, demand in demands.items() if demand.has)
        annotations(target).pop(SIZES_ANNOTATION, None)
        if len(sizes) <= SIZES_CHARACTERS_MAX:
            annotations(target)[SIZES_ANNOTATION] = sizes
        return Reply(Outcome.DONE)

    async def tend(self, target: Object) -> str | None:
        if not _has_limit(target):
            # The quota also goes when its namespace does, and that is nobody's objection to it.
            living = f"metadata.name={self.attempt.target},status.phase=Active"
            is_alive = await self.api.items("api/v1/namespaces", fieldSelector=living)
            return f"someone removed the quota {QUOTA_NAME}" if is_alive else None
        headroom, demands = (
            Headroom(self.api, self.attempt.target, target),
            await _demands(self.api, self.attempt.target),
        )
        sizes = _recorded_sizes(target) or {name: demand.has for name, demand in demands.items()}
        if owed := sum(demand.owed(sizes.get(name, 0)) for name, demand in demands.items()):
            await headroom.lend(owed)
        elif all(demand.revisions < 2 for demand in demands.values()):
            await headroom.take_back()
        return None


class Unthrottle(_QuotaChange):
    is_undo = True

    async def edit(self, target: Object) -> Reply:
        _set_limit(target, None)  # The empty quota stays, because it holds the mark.
        annotations(target).pop(SIZES_ANNOTATION, None)
        return Reply(Outcome.DONE)


class Headroom:
    """Lends room under a throttle to pods that replace others.

    Both writes are conditional, so neither can bring back a throttle that was lifted meanwhile.
    """

    def __init__(self, api: Api, namespace: str, quota: Object) -> None:
        self._api, self._namespace, self._quota = api, namespace, quota

    @classmethod
    async def under_throttle(cls, api: Api, namespace: str) -> "Headroom | None":
        try:
            quota = await _read_quota(api, namespace)
        except ApiError as error:
            if error.status != 403:
                raise
            return None  # An agent that may not read the quota cannot have set it.
        return cls(api, namespace, quota) if _has_limit(quota) else None

    async def lend(self, pods: int) -> None:
        """Raise the limit so that `pods` more fit."""
        used = self._quota.get("status", {}).get("used", {}).get("pods")
        limits = self._quota["spec"]["hard"]
        if pods > 0 and used is not None and _count(used) + pods > _count(limits["pods"]):
            annotations(self._quota).setdefault(LIMIT_ANNOTATION, limits["pods"])
            limits["pods"] = str(_count(used) + pods)
            await self._api.write(_quotas(self._namespace), self._quota)

    async def take_back(self) -> None:
        """A rollout that still needs room is lent it again at the next look."""
        if limit := annotations(self._quota).get(LIMIT_ANNOTATION):
            _set_limit(self._quota, limit)
            await self._api.write(_quotas(self._namespace), self._quota)


@dataclass
class _Demand:
    """One workload's pods."""

    has: int = 0
    wants: int = 0
    """What its controller is working towards now. In a rolling update, that is more than `desired`."""
    desired: int = 0
    revisions: int = 0
    """How many of its ReplicaSets want pods."""

    def owed(self, size: int) -> int:
        """The pods that it lacks, but for those by which it would outgrow `size`."""
        surge = max(0, self.wants - self.desired)
        return max(0, min(self.wants, size + surge) - self.has)


async def _demands(api: Api, namespace: str) -> dict[str, _Demand]:
    demands = defaultdict[str, _Demand](_Demand)
    for plural in "replicasets", "statefulsets":
        for each in await api.items(f"apis/apps/v1/namespaces/{namespace}/{plural}"):
            owner = controller(each) if plural == "replicasets" else None
            demand = demands[(owner or each["metadata"])["name"]]
            demand.has += each["status"]["replicas"]
            if wants := each["spec"]["replicas"]:
                desired = annotations(each).get(DESIRED_ANNOTATION, "")
                demand.wants, demand.revisions = demand.wants + wants, demand.revisions + 1
                demand.desired = max(demand.desired, int(desired) if desired.isdecimal() else wants)
    return demands


def _recorded_sizes(quota: Object) -> dict[str, int]:
    pairs = (pair.partition("=") for pair in annotations(quota).get(SIZES_ANNOTATION, "").split())
    return {name: int(size) for name, _, size in pairs if size.isdecimal()}


def _quotas(namespace: str) -> str:
    return f"api/v1/namespaces/{namespace}/resourcequotas"


async def _read_quota(api: Api, namespace: str) -> Object:
    """Our quota, or a new one that is not stored yet."""
    try:
        return await api.get(f"{_quotas(namespace)}/{QUOTA_NAME}")
    except ApiError as error:
        if not error.gone:
            raise
        return {"apiVersion": "v1", "kind": "ResourceQuota", "metadata": {"name": QUOTA_NAME}}


def _has_limit(quota: Object) -> bool:
    return "pods" in quota.get("spec", {}).get("hard", {})


def _set_limit(quota: Object, pods: str | None) -> None:
    quota["spec"] = {} if pods is None else {"hard": {"pods": pods}}
    annotations(quota).pop(LIMIT_ANNOTATION, None)


def _count(quantity: str) -> int:
    """The server rewrites 2000 as `2k`."""
    return int(quantity.replace("k", "000").replace("M", "000000"))
