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
        """`actuators` gives each one's site."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            sites = {path: site for setting, site in actuators().items() if (path := kubeconfig_in(setting))}
            found = await asyncio.gather(*map(self._look, sites))
            self._sites, self._pods = sites, dict(zip(sites, found, strict=True))

    async def _look(self, path: Path) -> list[str]:
        """A server that does not answer changes nothing. The actuator's own trouble pages for that."""
        kubernetes = await asyncio.to_thread(open_kubernetes, path)
        try:
            pods = await kubernetes.stranded_pods()
        finally:
            await kubernetes.close()
        return self._pods.get(path, []) if pods is None else pods

    @property
    def troubles(self) -> list[Trouble]:
        by_site: dict[str, set[str]] = {}
        for path, pods in self._pods.items():
            by_site.setdefault(self._sites.get(path, ""), set()).update(pods)
        return [_trouble(site, sorted(pods)) for site, pods in sorted(by_site.items()) if pods]


def _trouble(site: str, pods: list[str]) -> Trouble:
    summary = (
        f"StatefulSets{at_site(site)} cannot replace the pods that stay terminating on drained nodes"
        f" ({len(pods):,} in all): {', '.join(pods[:PODS_NAMED_MAX])}. Once you know that a node is powered"
        " off, run `kubectl taint node NODE node.kubernetes.io/out-of-service=nodeshutdown:NoExecute`."
    )
    return Trouble(key_at("stranded_pods", site), summary)
