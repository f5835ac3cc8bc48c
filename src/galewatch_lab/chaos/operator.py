"""An operator who gets in the agent's way: repeats it, reverses it, and acts on old information."""

import asyncio
import time
from collections import deque
from functools import partial
from random import Random

from galewatch_lab.check.api import Inventory
from galewatch_lab.check.observe import Observer
from galewatch_lab.check.policy import REFERENCE

EVERY_S = 0.5
UNDO_AFTER_S = REFERENCE.hold_down_s + 5
RESTRICTIONS = {kind.undoes: name for name, kind in REFERENCE.actions.items() if kind.undoes}
OPPOSITES = RESTRICTIONS | {undo: kind for kind, undo in RESTRICTIONS.items()}


class Operator:
    def __init__(self, observer: Observer, inventory: Inventory, seed: int) -> None:
        self.inventory = inventory
        self._observer = observer
        self._lasting = _ids(inventory)
        """Those that it may ask about. Any that the fleet adds may be gone again by then."""
        self._asking = asyncio.Lock()
        self._random = Random(seed)
        self._requests = 0
        self._to_undo: deque[tuple[float, str, str]] = deque()

    async def run(self, end: float) -> None:
        while time.time() < end:
            await asyncio.sleep(EVERY_S)
            async with self._asking:
                kind, target = self._choose()
                if target in self._lasting:
                    await self._request(kind, target)

    async def adopt(self, inventory: Inventory) -> None:
        """Returns once no request is under way, or will be made, about a host that this inventory lacks."""
        async with self._asking:
            self._lasting &= _ids(inventory)
            self.inventory = inventory

    def _choose(self) -> tuple[str, str]:
        random = self._random
        if self._to_undo and self._to_undo[0][0] < time.time():
            return self._to_undo.popleft()[1:]
        decisions = self._observer.decisions[-random.choice([5, 1000]) :]
        if actions := [d.action for d in decisions if d.action and d.action.kind in OPPOSITES]:
            action = random.choice(actions)
            if random.random() < 0.6:
                return random.choice([action.kind, OPPOSITES[action.kind]]), action.target
        if random.random() < 0.5:
            return "drain_host", random.choice(self.inventory.hosts).id
        return "throttle_tenant", random.choice(self.inventory.tenants).id

    async def _request(self, kind: str, target: str) -> None:
        observer = self._observer
        self._requests += 1
        prefix = observer.head // 2 if self._random.random() < 0.1 else observer.head
        send = partial(
            observer.client.request, key=f"chaos-{self._requests}", kind=kind, target=target, prefix=prefix
        )
        decision = (await observer.insist(send)).decision
        if self._random.random() < 0.3:
            await observer.insist(send)
        if decision and decision.outcome in ("act", "merged") and kind in RESTRICTIONS:
            self._to_undo.append((time.time() + UNDO_AFTER_S, RESTRICTIONS[kind], target))


def _ids(inventory: Inventory) -> set[str]:
    return {host.id for host in inventory.hosts} | {tenant.id for tenant in inventory.tenants}
