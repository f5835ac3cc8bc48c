"""Lists and then watches each kind of object that the inventory is made from."""

import asyncio
import time
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec

from galewatch.actuators.kubernetes.api import WATCH_S, ApiError, Connector, Page, Unreachable
from galewatch.actuators.kubernetes.change import LIVE_PODS
from galewatch.discovery.kubernetes.fleet import Fleet
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node, Object, Pod, Revision, Workload
from galewatch.discovery.source import Found, SourceFailed
from galewatch.discovery.table import Table
from galewatch.policy.schema import Policy

PAGE_SIZE = 500
GATHER_S = 0.1
"""Changes within this time go into one patch."""
RETRY_S, RETRY_MAX_S = 1.0, 8.0
OVERDUE_S = WATCH_S + 5
"""A server that is alive has ended a watch by then."""
FORBIDDEN, EXPIRED = 403, 410


class _Kind(NamedTuple):
    name: str
    path: str
    shape: type[Object]
    selector: str = ""


_KINDS = (
    _Kind("Node", "api/v1/nodes", Node),
    _Kind("Namespace", "api/v1/namespaces", Object),
    _Kind("Deployment", "apis/apps/v1/deployments", Workload),
    _Kind("StatefulSet", "apis/apps/v1/statefulsets", Workload),
    _Kind("ReplicaSet", "apis/apps/v1/replicasets", Revision),
    _Kind("ControllerRevision", "apis/apps/v1/controllerrevisions", Revision),
    _Kind("Pod", "api/v1/pods", Pod, f"{LIVE_PODS},spec.nodeName!="),
)


class KubernetesSource:
    def __init__(self, kubeconfig: Path, keys: LabelKeys) -> None:
        self._connector, self._fleet = Connector(kubeconfig), Fleet(keys)
        self._tasks: list[asyncio.Task[NoReturn]] = []
        self._unlisted = {kind.name for kind in _KINDS}
        """While any kind lacks a whole list, nothing is found."""
        self._failures: dict[str, SourceFailed] = {}
        self._answered_at: dict[str, float] = {}
        """When each kind's last list or watch ended well. In between, a frozen server only seems quiet."""

    async def read(self, logged: Table, policy: Policy) -> Found:
        self._tasks = self._tasks or [asyncio.create_task(self._follow(kind)) for kind in _KINDS]
        while True:
            for ended in (await asyncio.wait(self._tasks, timeout=GATHER_S))[0]:
                ended.result()
            if self._failures:
                raise min(self._failures.values(), key=str).with_traceback(None)
            if not self._unlisted:
                found = self._fleet.find(logged, time.time())
                return msgspec.structs.replace(found, answered_at=min(self._answered_at.values()))

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._connector.log_out()

    async def _follow(self, kind: _Kind) -> NoReturn:
        """Any failure leads to a new list. A restored server would take the old version in silence."""
        pause_s = RETRY_S
        while True:
            began = time.monotonic()
            try:
                server, version = await self._list(kind)
                while True:
                    began = self._answered_at[kind.name] = time.monotonic()
                    version, pause_s = await self._watch(kind, server, version), RETRY_S
                    await asyncio.sleep(GATHER_S)  # A proxy may end every watch at once.
            except (ApiError, Unreachable) as error:
                self._unlisted.add(kind.name)
                if not (isinstance(error, ApiError) and error.status == EXPIRED and pause_s == RETRY_S):
                    is_forbidden = isinstance(error, ApiError) and error.status == FORBIDDEN
                    hint = ". Apply this release's examples/kubernetes/rbac.yaml" if is_forbidden else ""
                    took_s = time.monotonic() - began
                    self._failures[kind.name] = SourceFailed(
                        f"{kind.name}s: {error}{hint}", took_s if took_s > OVERDUE_S else 0
                    )
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, RETRY_MAX_S)

    async def _list(self, kind: _Kind) -> tuple[str, str]:
        """Returns the server that gave it, and its version."""
        missing, shape = self._fleet.keys(kind.name), Page[kind.shape]  # type: ignore[name-defined]
        async with self._connector.session() as api:
            async for page in api.pages(kind.path, shape, PAGE_SIZE, fieldSelector=kind.selector):
                self._failures.pop(kind.name, None)
                for item in page.items:
                    missing.discard(item.key)
                    self._fleet.put(kind.name, item, time.time())
        for key in missing:
            self._fleet.remove(kind.name, key)
        self._fleet.note_listing()
        self._unlisted.remove(kind.name)
        return api.server, page.metadata.resource_version

    async def _watch(self, kind: _Kind, server: str, version: str) -> str:
        """Returns the version from which to go on."""

        def hear(what: str, text: msgspec.Raw) -> None:
            nonlocal version
            found = msgspec.json.decode(text, type=Object if what == "BOOKMARK" else kind.shape)
            version = found.metadata.resource_version
            if what == "DELETED":
                self._fleet.remove(kind.name, found.key)
            elif what != "BOOKMARK":
                self._fleet.put(kind.name, found, time.time(), is_news=True)

        async with self._connector.session() as api:
            if api.server != server:
                raise Unreachable("the kubeconfig now names another API server")
            await api.watch(kind.path, version, hear, fieldSelector=kind.selector)
        return version
