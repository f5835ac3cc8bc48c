"""Lists and then watches each kind of object that the inventory is made from."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec

from galewatch.actuators.kubernetes.api import WATCH_S, Api, ApiError, Connector, ListPage, Unreachable
from galewatch.actuators.kubernetes.change import LIVE_PODS
from galewatch.discovery import node_conditions
from galewatch.discovery.kubernetes.cursor import Rewound, WatchCursor
from galewatch.discovery.kubernetes.fleet import KubernetesFleet
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node, Object, PodObject, RevisionObject, WorkloadObject
from galewatch.discovery.source import BUSY_WAIT_MAX_S, Found, SourceFailed
from galewatch.discovery.table import InventoryTable
from galewatch.policy.schema import Policy

log = logging.getLogger(__name__)

PAGE_SIZE = 500
GATHER_S = 0.1
"""Changes within this time go into one patch."""
RETRY_S, RETRY_MAX_S = 1.0, 8.0
OVERDUE_S = WATCH_S + 5
"""A server that is alive has ended a watch by then."""
RELIST_EVERY_S = 3600.0
"""It bounds the harm of a restore that the check after each watch cannot see."""
FORBIDDEN, EXPIRED = 403, 410
RBAC_HINT = ". Apply this release's examples/kubernetes/rbac.yaml"


class _Kind(NamedTuple):
    name: str
    path: str
    shape: type[Object]
    selector: str = ""
    watch_s: float = WATCH_S

    def path_in(self, namespace: str) -> str:
        group, _, plural = self.path.rpartition("/")
        is_namespaced = self.name not in ("Node", "Namespace")
        return f"{group}/namespaces/{namespace or 'default'}/{plural}" if is_namespaced else self.path


_KINDS = (
    # Only the end of a quiet watch shows that the Nodes' conditions still hold.
    _Kind("Node", "api/v1/nodes", Node, watch_s=node_conditions.EVERY_S),
    _Kind("Namespace", "api/v1/namespaces", Object),
    _Kind("Deployment", "apis/apps/v1/deployments", WorkloadObject),
    _Kind("StatefulSet", "apis/apps/v1/statefulsets", WorkloadObject),
    _Kind("ReplicaSet", "apis/apps/v1/replicasets", RevisionObject),
    _Kind("ControllerRevision", "apis/apps/v1/controllerrevisions", RevisionObject),
    _Kind("Pod", "api/v1/pods", PodObject, f"{LIVE_PODS},spec.nodeName!="),
)


class KubernetesSource:
    def __init__(self, kubeconfig: Path, keys: LabelKeys, now: Callable[[], float] = time.time) -> None:
        self._now = now
        """The Unix time, which dates deploys and their progress."""
        self._connector, self._fleet = Connector(kubeconfig), KubernetesFleet(keys)
        self._tasks: list[asyncio.Task[NoReturn]] = []
        self._unlisted = {kind.name for kind in _KINDS}
        """While any kind lacks a whole list, nothing is found."""
        self._failures: dict[str, SourceFailed] = {}
        self._answered_at: dict[str, float] = {}
        """When each kind's last list or watch ended well. In between, a frozen server only seems quiet."""
        self._nodes_confirmed_at = -math.inf

    async def read(self, logged: InventoryTable, policy: Policy) -> Found:
        while True:
            self._tasks = self._tasks or [asyncio.create_task(self._follow(kind)) for kind in _KINDS]
            try:
                for ended in (await asyncio.wait(self._tasks, timeout=GATHER_S))[0]:
                    ended.result()
            except Rewound as error:  # A restore takes every kind back, although only some may show it.
                log.warning("the API server has gone back in time, so all is listed again: %s", error)
                await self._stop_following()
            if self._failures:
                raise min(self._failures.values(), key=str).with_traceback(None)
            if not self._unlisted:
                found = self._fleet.find(logged, self._now())
                return msgspec.structs.replace(
                    found,
                    answered_at=min(self._answered_at.values()),
                    nodes_confirmed_at=self._nodes_confirmed_at,
                )

    async def close(self) -> None:
        await self._stop_following()
        self._connector.log_out()

    async def _stop_following(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._tasks, self._unlisted = [], {kind.name for kind in _KINDS}

    async def _follow(self, kind: _Kind) -> NoReturn:
        """A busy server is waited for, and the watch is resumed. Any other failure leads to a new list."""
        pause_s = RETRY_S
        while True:
            began = time.monotonic()
            try:
                cursor = await self._list(kind)
                relist_at = time.monotonic() + RELIST_EVERY_S
                while time.monotonic() < relist_at:
                    began = self._answered_at[kind.name] = time.monotonic()
                    if kind.shape is Node:
                        self._nodes_confirmed_at = began
                    await self._watch(kind, cursor)
                    pause_s = RETRY_S
                    await asyncio.sleep(GATHER_S)  # A proxy may end every watch at once.
            except (ApiError, Unreachable) as error:
                is_forbidden = isinstance(error, ApiError) and error.status == FORBIDDEN
                self._unlisted.add(kind.name)
                if not (isinstance(error, ApiError) and error.status == EXPIRED and pause_s == RETRY_S):
                    hint = RBAC_HINT if is_forbidden else ""
                    took_s = time.monotonic() - began
                    self._failures[kind.name] = SourceFailed(
                        f"{kind.name}s: {error}{hint}", took_s if took_s > OVERDUE_S else 0
                    )
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, RETRY_MAX_S)

    async def _wait_out(self, kind: _Kind, error: ApiError) -> None:
        self._failures[kind.name] = SourceFailed(f"{kind.name}s: {error}", is_busy=True)
        await asyncio.sleep(min(error.wait_s or RETRY_MAX_S, BUSY_WAIT_MAX_S))

    async def _list(self, kind: _Kind) -> WatchCursor:
        missing, shape = self._fleet.keys(kind.name), ListPage[kind.shape]  # type: ignore[name-defined]
        async with self._connector.session() as api:
            api.wait_out, cursor = partial(self._wait_out, kind), WatchCursor(api.server)
            async for page in api.pages(kind.path, shape, PAGE_SIZE, fieldSelector=kind.selector):
                self._failures.pop(kind.name, None)
                cursor.hear_listed(page.items, page.metadata.resource_version)
                for item in page.items:
                    missing.discard(item.key)
                    self._fleet.put(kind.name, item, self._now())
        for key in missing:
            self._fleet.remove(kind.name, key)
        self._fleet.note_listing()
        self._unlisted.discard(kind.name)
        return cursor

    async def _watch(self, kind: _Kind, cursor: WatchCursor) -> None:
        """Returns once a watch has run to its end, and the server still has the history that it told."""
        is_news = True

        def begin() -> None:
            if self._failures.pop(kind.name, None):
                self._answered_at[kind.name] = time.monotonic()

        def hear(what: str, text: msgspec.Raw) -> None:
            found = msgspec.json.decode(text, type=Object if what == "BOOKMARK" else kind.shape)
            cursor.hear(what, found)
            if what == "DELETED":
                self._fleet.remove(kind.name, found.key)
            elif what != "BOOKMARK":
                self._fleet.put(kind.name, found, self._now(), is_news)

        while True:
            try:
                async with self._connector.session() as api:
                    if api.server != cursor.server:
                        raise Unreachable("the kubeconfig now names another API server")
                    if not is_news:
                        await self._check(api, kind, cursor)
                    await api.watch(
                        kind.path, cursor.version, hear, begin, kind.watch_s, fieldSelector=kind.selector
                    )
                    cursor.end_watch()
                    return await self._check(api, kind, cursor)
            except ApiError as error:
                if not error.is_busy:
                    raise
                is_news = False  # What happens during the wait is told late.
                await self._wait_out(kind, error)

    async def _check(self, api: Api, kind: _Kind, cursor: WatchCursor) -> None:
        """Reads the one object that changed last. It asks by a list, since discovery may not `get`."""
        namespace, _, name = cursor.witness.rpartition("/")
        selector = ",".join(filter(None, (f"metadata.name={name}", kind.selector)))
        page = await api.page(kind.path_in(namespace), ListPage[Object], fieldSelector=selector)
        cursor.check(page.items, page.metadata.resource_version)
