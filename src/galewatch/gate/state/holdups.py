"""Whose heartbeats Galewatch itself may be keeping out. Their silence does not count (`evidence/surveys.py`).

Gateways log by which channel each target's heartbeats come, and which channels they hold back
(`gateway/intake/holdups.py`). A gateway that is down or cut off can log nothing, so a target is also held up
while every gateway that has lately taken its heartbeats is overdue with its next record.

An instance goes by its service.
"""

import math

import msgspec

from galewatch.evidence.fleet import HeldUp
from galewatch.gate.records import Heartbeats
from galewatch.policy.schema import Target
from galewatch.policy.world import World

RETELL_S = 120.0
"""A gateway names a target again this often, while its heartbeats keep coming."""


class Way(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a target's heartbeats came, at some log time."""

    channel: str
    gateway: str
    time: float


class Holdups(msgspec.Struct, omit_defaults=True):
    ways: dict[Target, dict[str, tuple[Way, ...]]] = {}
    """By target. A way is forgotten only once the heartbeats have long come by another."""
    held_back_at: dict[str, float] = {}
    """By channel, for as long as that matters."""
    due_at: dict[str, float] = {}
    """By gateway: of its next record. One that is left out has long been overdue."""
    overdue_at: dict[str, float] = {}
    """By gateway: when it last was, for as long as that matters."""

    def hear(self, record: Heartbeats, world: World, time: float) -> None:
        self.held_back_at.update(dict.fromkeys(record.held_back, time))
        self.due_at[record.gateway] = time + (record.next_within_s or math.inf)
        for channel, came in record.came.items():
            way = Way(channel, record.gateway, time)
            for of, targets in came.items():
                ways, listed = self.ways.setdefault(of, {}), world.targets[of]
                for target in targets:
                    lately = (one for one in ways.get(target, ()) if time - one.time < 2 * RETELL_S)
                    others = (one for one in lately if one.channel != channel or one.gateway != way.gateway)
                    ways[target] = (*others, way)
                if len(ways) > 2 * len(listed):
                    self.ways[of] = {target: its for target, its in ways.items() if target in listed}

    def survey(self, world: World, time: float) -> HeldUp:
        """Returns when each target was last held up, for those to which that still matters."""
        longest_s = max((one.silent_for_s or 0 for one in world.policy.conditions.values()), default=0)
        if not longest_s:
            self.ways, self.held_back_at, self.due_at, self.overdue_at = {}, {}, {}, {}
            return {}
        self.overdue_at.update((gateway, time) for gateway, at in self.due_at.items() if at < time)
        self.held_back_at, self.overdue_at = (
            {name: at for name, at in times.items() if time - at < longest_s}
            for times in (self.held_back_at, self.overdue_at)
        )
        return self._held_up(world, time) if self.held_back_at or self.overdue_at else {}

    def _held_up(self, world: World, time: float) -> HeldUp:
        held_up, in_use = HeldUp(), set[str]()
        overdue_at = dict.fromkeys(self.due_at, 0.0) | self.overdue_at
        for of, ways in self.ways.items():
            listed = world.targets[of]
            for target, its in ways.items():
                refused_at = max([self.held_back_at.get(way.channel, 0.0) for way in its])
                at = max(refused_at, min([overdue_at.get(way.gateway, time) for way in its]))
                if at and target in listed:
                    held_up.setdefault(of, {})[target] = at
                    in_use.update([way.gateway for way in its])
        for gateway in [one for one, at in self.due_at.items() if at < time and one not in in_use]:
            del self.due_at[gateway], self.overdue_at[gateway]  # It must not cost every survey this walk.
        return held_up
