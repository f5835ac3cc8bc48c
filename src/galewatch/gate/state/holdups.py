"""Whose heartbeats Galewatch itself may be keeping out. Their silence does not count (`evidence/surveys.py`).

Gateways log by which channel each target's heartbeats of each signal come, and which channels they hold back
(`gateway/intake/holdups.py`). A gateway that is down or cut off can log nothing, so a target is also held up
while every gateway that has lately taken those heartbeats is overdue with its next record.

Instances are too many to name. Each goes by its service, and for its gateways also by its host.
"""

import math
from collections.abc import Iterable

import msgspec

from galewatch.evidence.fleet import HeldUp
from galewatch.gate.records import Heartbeats
from galewatch.policy.schema import Target
from galewatch.policy.world import World

RETELL_S = 120.0
"""A gateway names a target again this often, while its heartbeats keep coming."""
BACKOFF_S_MAX = 60.0
"""A sender may wait for as long as it has been kept out before it tries again, up to this."""


def gateway_name(machine: str, number: int) -> str:
    return f"{machine}#{number}"


class Way(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a target's heartbeats came, at some log time."""

    channel: str
    gateway: str
    time: float


class Holdups(msgspec.Struct, omit_defaults=True):
    ways: dict[str, dict[Target, dict[str, tuple[Way, ...]]]] = {}
    """By signal and target. A way is forgotten only once the heartbeats have long come by another."""
    held_back_at: dict[str, float] = {}
    """By channel, for as long as that matters."""
    due_at: dict[str, float] = {}
    """By gateway: of its next record. One that is left out has long been overdue."""
    overdue_at: dict[str, float] = {}
    """By gateway: when it last was, or until when its senders may back off, for as long as that matters."""
    ways_lost_at: float = 0.0
    """By an upgrade or an edit. Until a whole silence passes with nothing kept out, a target that has no way
    may have any."""

    def await_gateways(self, machines: Iterable[str], time: float) -> None:
        """At a take-over from a release that logged no ways."""
        self.due_at.update((gateway_name(machine, 0), time) for machine in machines)
        self.ways_lost_at = time

    def hear(self, record: Heartbeats, world: World, time: float) -> None:
        self.held_back_at.update(dict.fromkeys(record.held_back, time))
        if (away_s := time - self.due_at.get(record.gateway, math.inf)) > 0:
            self._note_overdue(record.gateway, time + min(away_s, BACKOFF_S_MAX))
        self.due_at[record.gateway] = time + (record.next_within_s or math.inf)
        for channel, by_signal in record.came.items():
            for signal, came in by_signal.items():
                self._add(Way(channel, record.gateway, time), self.ways.setdefault(signal, {}), came, world)

    @staticmethod
    def _add(
        way: Way, known: dict[Target, dict[str, tuple[Way, ...]]], came: dict[Target, list[str]], world: World
    ) -> None:
        for of, targets in came.items():
            ways, listed = known.setdefault(of, {}), world.targets[of]
            for target in targets:
                lately = (one for one in ways.get(target, ()) if way.time - one.time < 2 * RETELL_S)
                others = (one for one in lately if one.channel != way.channel or one.gateway != way.gateway)
                ways[target] = (*others, way)
            if len(ways) > 2 * len(listed):
                known[of] = {target: its for target, its in ways.items() if target in listed}

    def _note_overdue(self, gateway: str, until: float) -> None:
        self.overdue_at[gateway] = max(until, self.overdue_at.get(gateway, until))

    def survey(self, world: World, time: float) -> HeldUp:
        """Returns when each target was last held up, for those to which that still matters."""
        silences = [one for one in world.policy.conditions.values() if one.silent_for_s]
        if not silences:
            self.ways, self.held_back_at, self.due_at, self.overdue_at, self.ways_lost_at = (
                {},
                {},
                {},
                {},
                0.0,
            )
            return {}
        longest_s, signals = max(one.silent_for_s or 0 for one in silences), {one.signal for one in silences}
        for signal in self.ways.keys() - signals:  # Its silence may go on under another name.
            del self.ways[signal]
            self.ways_lost_at = time
        for gateway in [gateway for gateway, at in self.due_at.items() if at < time]:
            self._note_overdue(gateway, time)
        self.held_back_at, self.overdue_at = (
            {name: at for name, at in times.items() if time - at < longest_s}
            for times in (self.held_back_at, self.overdue_at)
        )
        if self.held_back_at or self.overdue_at:
            return self._held_up(sorted(signals), world, time)
        if time - self.ways_lost_at >= longest_s:
            self.ways_lost_at = 0.0
        return {}

    def _held_up(self, signals: list[str], world: World, time: float) -> HeldUp:
        held_up, in_use = HeldUp(), set[str]()
        overdue_at = dict.fromkeys(self.due_at, 0.0) | self.overdue_at
        for signal in signals:
            subject, known = world.policy.signals[signal].of, self.ways.get(signal, {})
            sorts: tuple[Target, ...] = ("service", "host") if subject == "instance" else (subject,)
            for of in sorts:
                ways, listed, found = known.get(of, {}), world.targets[of], dict[str, float]()
                held_back_at = self.held_back_at if of == sorts[0] else {}
                for target, its in ways.items():
                    refused_at = max([held_back_at.get(way.channel, 0.0) for way in its])
                    at = max(refused_at, min([overdue_at.get(way.gateway, time) for way in its]))
                    if at and target in listed:
                        found[target] = at
                        in_use.update([way.gateway for way in its])
                if self.ways_lost_at:
                    latest = max([*self.held_back_at.values(), *self.overdue_at.values()])
                    found |= dict.fromkeys(sorted(listed.keys() - ways.keys()), latest)
                if found:
                    held_up.setdefault(signal, {})[of] = found
        unused = [one for one, at in self.due_at.items() if at < time and one not in in_use]
        for gateway in () if self.ways_lost_at else unused:
            del self.due_at[gateway], self.overdue_at[gateway]  # It must not cost every survey this walk.
        return held_up
