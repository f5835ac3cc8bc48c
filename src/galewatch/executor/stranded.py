"""Keeps a trouble standing while a StatefulSet's pod stays terminating on a node that was drained.

The drain is done by then, so that a ladder can go on to fence the node, and no action is left to page for it.
Nothing is remembered, so any member can tell, whichever of them made the drain.
"""

import asyncio
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn

from galewatch.actuators.open import kubeconfig_in, open_kubernetes
from galewatch.trouble import Trouble

LOOK_EVERY_S = 15.0
PODS_NAMED_MAX = 10


class Stranded:
    def __init__(self) -> None:
        self._pods: dict[Path, list[str]] = {}
        """By the kubeconfig of the actuator that found them."""

    async def watch(self, actuators: Callable[[], Iterable[str]]) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            paths = set(filter(None, map(kubeconfig_in, actuators())))
            self._pods = {path: await self._look(path) for path in paths}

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
        if not (pods := sorted({pod for found in self._pods.values() for pod in found})):
            return []
        summary = (
            f"StatefulSets cannot replace the pods that stay terminating on drained nodes ({len(pods):,} in"
            f" all): {', '.join(pods[:PODS_NAMED_MAX])}. Once you know that a node is powered off, run"
            " `kubectl taint node NODE node.kubernetes.io/out-of-service=nodeshutdown:NoExecute`."
        )
        return [Trouble("stranded_pods", summary)]
