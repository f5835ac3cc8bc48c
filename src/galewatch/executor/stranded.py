"""Keeps a trouble standing while a StatefulSet's pod stays terminating on a node that was drained.

The drain is done by then, so that a ladder can go on to fence the node, and no action is left to page for it.
Nothing is remembered, so any member can tell, whichever of them made the drain.
"""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NoReturn

from galewatch.actuators.kubernetes import kubeconfig_in
from galewatch.actuators.open import open_kubernetes
from galewatch.policy.sites.names import at_site, key_at
from galewatch.trouble import Trouble

LOOK_EVERY_S = 15.0
PODS_NAMED_MAX = 10


class Stranded:
    def __init__(self) -> None:
        self._pods: dict[Path, list[str]] = {}
        self._sites: dict[Path, str] = {}
        """Both are by the kubeconfig of an actuator."""

    async def watch(self, actuators: Callable[[], Mapping[str, str]]) -> NoReturn:
        """`actuators` gives each one's site. It waits for no server, so a slow one holds up only itself."""
        looks: dict[Path, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                self._sites = {
                    path: site for one, site in actuators().items() if (path := kubeconfig_in(one))
                }
                for path in looks.keys() - self._sites.keys():
                    looks.pop(path).cancel()
                    self._pods.pop(path, None)
                for path in self._sites:
                    if path not in looks or looks[path].done():
                        looks[path] = tasks.create_task(self._look(path))

    async def _look(self, path: Path) -> None:
        """A server that does not answer changes nothing. The actuator's own trouble pages for that."""
        kubernetes = await asyncio.to_thread(open_kubernetes, path)
        try:
            if (pods := await kubernetes.stranded_pods()) is not None:
                self._pods[path] = pods
        finally:
            await kubernetes.close()

    @property
    def troubles(self) -> list[Trouble]:
        by_site: dict[str, set[str]] = {}
        for path, pods in self._pods.items():
            by_site.setdefault(self._sites[path], set()).update(pods)
        return [_trouble(site, sorted(pods)) for site, pods in sorted(by_site.items()) if pods]


def _trouble(site: str, pods: list[str]) -> Trouble:
    summary = (
        f"StatefulSets{at_site(site)} cannot replace the pods that stay terminating on drained nodes"
        f" ({len(pods):,} in all): {', '.join(pods[:PODS_NAMED_MAX])}. Once you know that a node is powered"
        " off, run `kubectl taint node NODE node.kubernetes.io/out-of-service=nodeshutdown:NoExecute`."
    )
    return Trouble(key_at("stranded_pods", site), summary)
