"""The latest changes to the catalog, so that a gateway can follow it without fetching it all."""

from collections import deque
from itertools import takewhile

import numpy as np

from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.policy.catalog import Naming

NAMINGS_KEPT = 50_000


class RecentNames:
    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._recent: deque[tuple[int, list[Naming]]] = deque()
        """Every change after the version `_since`, with the version that it made."""
        self._since, self._count = gate.world.catalog.version, 0
        self.changed_index = gate.clock.index
        """The catalog has not changed after this entry."""

    def publish(self, output: Output) -> None:
        named = [
            (r.catalog_version, r.touched.named) for r in output.revisions if r.touched and r.touched.named
        ]
        reshaped = any(not r.touched or r.touched.grew or r.touched.closed for r in output.revisions)
        if named or reshaped:
            self.changed_index = self._gate.clock.index
        if reshaped:
            self._recent.clear()
            self._since, self._count = self._gate.world.catalog.version, 0
            return
        self._recent += named
        self._count += sum(len(some) for _, some in named)
        while self._count > NAMINGS_KEPT:
            self._since, dropped = self._recent.popleft()
            self._count -= len(dropped)

    def after(self, version: int) -> api.Names:
        world = self._gate.world
        catalog, present = world.catalog, np.packbits(world.present).tobytes()
        if version > catalog.version:
            raise Unavailable("this gate has yet to reach the catalog that another has given")
        if version < self._since:
            return api.Names(catalog.version, present, [], catalog, world.policy.signals)
        news = list(takewhile(lambda change: change[0] > version, reversed(self._recent)))
        return api.Names(catalog.version, present, [one for _, named in reversed(news) for one in named])
