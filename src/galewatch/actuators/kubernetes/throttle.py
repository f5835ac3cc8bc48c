"""Throttle a tenant with a quota of our own, so that its other quotas are never touched."""

from galewatch.actuators.base import Outcome, Reply
from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.change import LIVE_PODS, Change, annotations, checked

QUOTA_NAME = "galewatch-throttle"
LIMIT_ANNOTATION = "galewatch.io/throttled-at"  # The limit to go back to. Present only while it is raised.


class _QuotaChange(Change):
    def locate(self, target: str) -> tuple[str, str]:
        return _quotas(checked(target)), QUOTA_NAME

    async def read(self) -> Object:
        return await _read_quota(self.api, self.attempt.target)


class Throttle(_QuotaChange):
    async def edit(self, target: Object) -> Reply:
        pods = await self.api.items(f"api/v1/namespaces/{self.attempt.target}/pods", fieldSelector=LIVE_PODS)
        _set_limit(target, str(len(pods)))
        return Reply(Outcome.DONE)


class Unthrottle(_QuotaChange):
    is_undo = True

    async def edit(self, target: Object) -> Reply:
        _set_limit(target, None)  # The empty quota stays, because it holds the mark.
        return Reply(Outcome.DONE)


class Headroom:
    """Lends room under a throttle to a rollback, which must start new pods before it can stop old ones.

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
        return cls(api, namespace, quota) if "pods" in quota.get("spec", {}).get("hard", {}) else None

    async def lend(self, pods: int) -> None:
        """Raise the limit so that `pods` more fit."""
        used = self._quota.get("status", {}).get("used", {}).get("pods")
        limits = self._quota["spec"]["hard"]
        if pods > 0 and used is not None and _count(used) + pods > _count(limits["pods"]):
            annotations(self._quota).setdefault(LIMIT_ANNOTATION, limits["pods"])
            limits["pods"] = str(_count(used) + pods)
            await self._api.write(_quotas(self._namespace), self._quota)

    async def take_back(self) -> None:
        """Another rollback that still needs room asks again at its next step."""
        if limit := annotations(self._quota).get(LIMIT_ANNOTATION):
            _set_limit(self._quota, limit)
            await self._api.write(_quotas(self._namespace), self._quota)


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


def _set_limit(quota: Object, pods: str | None) -> None:
    quota["spec"] = {} if pods is None else {"hard": {"pods": pods}}
    annotations(quota).pop(LIMIT_ANNOTATION, None)


def _count(quantity: str) -> int:
    """The server rewrites 2000 as `2k`."""
    return int(quantity.replace("k", "000").replace("M", "000000"))
