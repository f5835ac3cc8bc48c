"""Throttle a tenant with a quota of our own, so that its other quotas are never touched.

The quota stops the namespace from growing. It must not stop a workload from replacing its pods, which a
rolling update does by starting new ones first. So the throttle records each workload's size, and while it is
in force, room is lent to a workload that is within that size and its rollout's surge. Only the throttle's
own tending lends, to a rollback too, so that a stop or a hold on the tenant covers every write to the quota.

A quota cannot say whom its room is for, so a loan names its controllers, and the admission policy in
`rbac.yaml` keeps other pods out of it. A controller that was refused waits ever longer to try again, so each
loan wakes it. A workload that gets nowhere has only a few loans, and then ever rarer ones.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import xxhash

from galewatch.actuators import wall_time
from galewatch.actuators.base import ActionInForce, ActuatorReply, Outcome
from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.change import (
    LIVE_PODS,
    ObjectChange,
    annotations,
    checked,
    is_terminating,
    place_of,
)
from galewatch.actuators.kubernetes.demands import Demand, demands_in
from galewatch.actuators.kubernetes.mark import is_from_another_cluster

QUOTA_NAME = "galewatch-throttle"
LIMIT_ANNOTATION = "galewatch.io/throttled-at"  # The limit to go back to. Present only while it is raised.
RAISED_ANNOTATION = "galewatch.io/raised-to"  # Any other limit is then a person's.
LOANS_ANNOTATION = "galewatch.io/loans"  # Such as "web=5c0ffee5,2,1799100004": the fields of `_Loans`.
LENT_ANNOTATION = "galewatch.io/lent-to"  # The UIDs of the controllers whose pods may use the loans.
OPEN_ANNOTATION = "galewatch.io/open-to"  # Other pods get in while the namespace has fewer than this.
WOKEN_ANNOTATION = "galewatch.io/woken"
SIZES_ANNOTATION = "galewatch.io/sizes"  # Such as "web=3 db=1".
COUNTED_ANNOTATION = "galewatch.io/counted"  # The pods that the throttle found, until it is enforced.
SIZES_CHARACTERS_MAX = 200_000  # An object's annotations may hold 256 KiB.
PROMPT_LOANS = 3
LOAN_BACKOFF_S = 120.0
"""The wait before the next loan after those, which then doubles."""
STALLED_S = 30.0
"""After so long with no loan, the pods that a rollout has borrowed no longer count against others."""
ENFORCED_WITHIN_S = 2.0
ENFORCED_POLL_S = 0.02


class _QuotaChange(ObjectChange):
    def locate(self, target: str) -> tuple[str, str]:
        return _quotas(checked(target)), QUOTA_NAME

    async def read(self) -> Object:
        return self.own(self.collection, await _read_quota(self.api, self.attempt.target))

    def is_copy(self, collection: str, found: Object) -> bool:
        return super().is_copy(collection, found) or is_from_another_cluster(found, self.attempt, self.api)


class Throttle(_QuotaChange):
    async def edit(self, target: Object) -> ActuatorReply:
        pods = await self._pods()
        _set_limit(target, str(_staying(pods)))
        annotations(target)[COUNTED_ANNOTATION] = str(_staying(pods))
        demands = await demands_in(self.api, self.attempt.target, pods)
        sizes = " ".join(
            f"{name}={size}" for name, one in demands.items() if (size := one.has + one.replacing)
        )
        annotations(target).pop(SIZES_ANNOTATION, None)
        if len(sizes) <= SIZES_CHARACTERS_MAX:
            annotations(target)[SIZES_ANNOTATION] = sizes
        return ActuatorReply(Outcome.DONE)

    async def tend(self, target: Object, standing: ActionInForce) -> str | None:
        if not _has_limit(target):
            # The quota also goes when its namespace does, and that is nobody's objection to it.
            living = f"metadata.name={self.attempt.target},status.phase=Active"
            is_alive = await self.api.items("api/v1/namespaces", fieldSelector=living)
            return f"someone removed the quota {QUOTA_NAME}" if is_alive else None
        if COUNTED_ANNOTATION in annotations(target) and "pods" in target.get("status", {}).get("used", {}):
            # Only now: pods that a person lets in later must not raise the limit.
            if was_outrun := await self._was_outrun(target):
                await self.edit(target)
            else:
                del annotations(target)[COUNTED_ANNOTATION]
            await self.store(target)
            if was_outrun:
                return None
            target = await self.read()
            if not _has_limit(target):
                return None
        headroom = Headroom(self.api, self.attempt.target, target)
        demands = await demands_in(self.api, self.attempt.target)
        sizes = self._sizes(target, demands, standing.rolling_back)
        if any(demand.owed(sizes.get(name, 0)) for name, demand in demands.items()):
            # A status may have yet to count pods, and a loan for those would let the workload grow.
            counted = await demands_in(self.api, self.attempt.target, await self._pods())
            demands |= {name: one for name, one in counted.items() if one.has > demands[name].has}
            await headroom.lend(demands, sizes)
        elif all(demand.revisions < 2 for demand in demands.values()):
            await headroom.take_back()
        await headroom.make_way(sum(one.borrowed(sizes.get(name, 0)) for name, one in demands.items()))
        return None

    async def _pods(self) -> list[Object]:
        return await self.api.items(f"api/v1/namespaces/{self.attempt.target}/pods", fieldSelector=LIVE_PODS)

    async def _was_outrun(self, quota: Object) -> bool:
        """Whether pods got in after they were counted, and before the quota was enforced."""
        counted, used = annotations(quota).get(COUNTED_ANNOTATION), quota.get("status", {}).get("used", {})
        limit = _count(quota["spec"]["hard"]["pods"])
        is_over = counted == str(limit) and _count(used.get("pods", "0")) > limit
        return is_over and _staying(await self._pods()) > limit

    def _sizes(
        self, quota: Object, demands: dict[str, Demand], rolling_back: Iterable[str]
    ) -> dict[str, float]:
        """A workload with none recorded may keep its pods if it has them all. A rollback has no limit."""
        sizes: dict[str, float] = {
            name: one.desired for name, one in demands.items() if one.has >= one.desired
        }
        sizes |= _recorded_sizes(quota) or {name: one.has for name, one in demands.items()}
        places = (place_of(service, self.api) for service in rolling_back)
        return sizes | {name: math.inf for namespace, name in places if namespace == self.attempt.target}


class Unthrottle(_QuotaChange):
    is_undo = True

    async def edit(self, target: Object) -> ActuatorReply:
        _set_limit(target, None)  # The empty quota stays, because it holds the mark.
        annotations(target).pop(SIZES_ANNOTATION, None)
        return ActuatorReply(Outcome.DONE)


class _Loans(NamedTuple):
    """Those that one workload has had since it last made progress."""

    state: str
    number: int = 0
    last: int = 0
    """Unix time."""

    @property
    def allow_another(self) -> bool:
        late = self.number - PROMPT_LOANS
        return late < 0 or wall_time.seconds() >= self.last + LOAN_BACKOFF_S * 2.0 ** min(late, 16)


class Headroom:
    """Lends room under a throttle to pods that replace others.

    Its writes are conditional, so none can bring back a throttle that was lifted meanwhile.
    """

    def __init__(self, api: Api, namespace: str, quota: Object) -> None:
        self._api, self._namespace, self._quota = api, namespace, quota

    async def lend(self, demands: dict[str, Demand], sizes: Mapping[str, float]) -> None:
        """Raises the limit so that the pods fit which workloads of these sizes are owed."""
        notes, limits = annotations(self._quota), self._quota["spec"]["hard"]
        loans = self._loans(demands)
        owed = {
            name: pods
            for name, past in loans.items()
            if past.allow_another and (pods := demands[name].owed(sizes.get(name, 0)))
        }
        used = self._quota.get("status", {}).get("used", {}).get("pods")
        if not owed or used is None:
            return
        limit = max(_count(used) + sum(owed.values()), _count(limits["pods"]))
        loans |= {
            name: _Loans(loans[name].state, loans[name].number + 1, int(wall_time.seconds())) for name in owed
        }
        notes[LIMIT_ANNOTATION] = notes[OPEN_ANNOTATION] = self._limit_without_loans()
        notes[RAISED_ANNOTATION] = limits["pods"] = str(limit)
        notes[LOANS_ANNOTATION] = " ".join(
            f"{name}={','.join(map(str, past))}" for name, past in loans.items() if past.number
        )
        notes[LENT_ANNOTATION] = " ".join(
            found["metadata"]["uid"]
            for name, past in loans.items()
            if past.number
            for _, found in demands[name].lacking
        )
        await self._api.write(_quotas(self._namespace), self._quota)
        await self._until_enforced(limit)
        await self._wake(owed)

    async def take_back(self) -> None:
        """A rollout that still needs room is lent it again at the next look."""
        if LIMIT_ANNOTATION in annotations(self._quota):
            self._quota["spec"]["hard"]["pods"] = self._limit_without_loans()
            _forget_loans(self._quota)
            await self._api.write(_quotas(self._namespace), self._quota)

    async def make_way(self, borrowed: int) -> None:
        """A rollout that moves would leave others the room of its old pods, so only a stalled one does."""
        notes, times = annotations(self._quota), [past.last for past in self._recorded_loans().values()]
        if OPEN_ANNOTATION not in notes or wall_time.seconds() < max(times, default=0) + STALLED_S:
            return
        if (bound := str(_count(notes[LIMIT_ANNOTATION]) + borrowed)) != notes[OPEN_ANNOTATION]:
            notes[OPEN_ANNOTATION] = bound
            await self._api.write(_quotas(self._namespace), self._quota)

    def _limit_without_loans(self) -> str:
        """A limit that a person has set since the last loan replaces the throttle's own."""
        notes, limit = annotations(self._quota), str(self._quota["spec"]["hard"]["pods"])
        is_ours = _count(notes.get(RAISED_ANNOTATION, limit)) == _count(limit)
        return notes.get(LIMIT_ANNOTATION, limit) if is_ours else limit

    def _loans(self, demands: dict[str, Demand]) -> dict[str, _Loans]:
        """Of each workload that lacks pods."""
        loans = {
            name: _Loans(xxhash.xxh32_hexdigest(one.state.encode()))
            for name, one in demands.items()
            if one.lacking
        }
        recorded = self._recorded_loans()
        return {
            name: old if (old := recorded.get(name, new)).state == new.state else new
            for name, new in loans.items()
        }

    def _recorded_loans(self) -> dict[str, _Loans]:
        loans = {}
        for name, text in _pairs(self._quota, LOANS_ANNOTATION).items():
            with contextlib.suppress(ValueError):
                state, number, last = text.split(",")
                loans[name] = _Loans(state, int(number), int(last))
        return loans

    async def _until_enforced(self, limit: int) -> None:
        """Admission goes by the quota's status, which follows its spec."""
        deadline = time.monotonic() + ENFORCED_WITHIN_S
        while time.monotonic() < deadline:
            status = (await _read_quota(self._api, self._namespace)).get("status", {})
            if _count(status.get("hard", {}).get("pods", "0")) >= limit:
                return
            await asyncio.sleep(ENFORCED_POLL_S)

    async def _wake(self, names: Iterable[str]) -> None:
        """A controller tries again at once when its object changes."""
        demands = await demands_in(self._api, self._namespace)
        for collection, found in (one for name in names for one in demands[name].lacking):
            annotations(found)[WOKEN_ANNOTATION] = f"{wall_time.seconds():.3f}"
            with contextlib.suppress(ApiError):  # After a conflict, it has changed since the room was there.
                await self._api.write(collection, found)


def _staying(pods: list[Object]) -> int:
    """A pod that is ending may not count against the quota, and its successor is counted or lent room."""
    return sum(not is_terminating(pod) for pod in pods)


def _pairs(quota: Object, annotation: str) -> dict[str, str]:
    return dict(pair.partition("=")[::2] for pair in annotations(quota).get(annotation, "").split())


def _recorded_sizes(quota: Object) -> dict[str, int]:
    return {name: int(size) for name, size in _pairs(quota, SIZES_ANNOTATION).items() if size.isdecimal()}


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
    annotations(quota).pop(COUNTED_ANNOTATION, None)
    _forget_loans(quota)


def _forget_loans(quota: Object) -> None:
    for name in LIMIT_ANNOTATION, RAISED_ANNOTATION, LOANS_ANNOTATION, LENT_ANNOTATION, OPEN_ANNOTATION:
        annotations(quota).pop(name, None)


def _count(quantity: str) -> int:
    """The server rewrites 2000 as `2k`, and keeps a person's `1Ki` or `1e3`."""
    digits = quantity.rstrip("kKMGTPEi")
    base, power = (1024 if quantity.endswith("i") else 1000), quantity[len(digits) :].upper().rstrip("I")
    return int(float(digits) * base ** ["", *"KMGTPE"].index(power))
