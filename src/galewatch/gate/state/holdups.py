"""Whose heartbeats Galewatch itself may be keeping out. Their silence does not count (`evidence/surveys.py`).

Gateways log by which channel each target's heartbeats come, and which channels they hold back
(`gateway/intake/holdups.py`). A gateway that is down or cut off can log nothing, so a target is also held up
while every machine that has lately taken its heartbeats is out of touch.

An instance goes by its service.
"""

import math

import msgspec

from galewatch.evidence.fleet import HeldUp
from galewatch.gate.records import Heartbeats
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import SILENT_AFTER_S, Roster
from galewatch.policy.schema import Target
from galewatch.policy.world import World

RETELL_S = 120.0
"""A gateway names a target again this often, while its heartbeats keep coming."""
DELAY_SHARE = 0.25
"""A delay of this part of a `silent_for_s` is one that matters."""


class Way(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How a target's heartbeats came, at some log time."""

    channel: str
    machine: str
    time: float


class Holdups(msgspec.Struct, omit_defaults=True):
    ways: dict[Target, dict[str, tuple[Way, ...]]] = {}
    """By target. A way is forgotten only once the heartbeats have long come by another."""
    channels: dict[str, float] = {}
    """When each was last held back, if that still matters."""
    machines: dict[str, float] = {}
    """When each that takes heartbeats was last out of touch, or 0. One that is left out still is."""

    def hear(self, record: Heartbeats, world: World, time: float) -> None:
        self.channels.update(dict.fromkeys(record.held_back, time))
        for channel, came in record.came.items():
            self.machines.setdefault(record.machine, 0.0)
            way = Way(channel, record.machine, time)
            for of, targets in came.items():
                ways, listed = self.ways.setdefault(of, {}), world.targets[of]
                for target in targets:
                    others = (
                        one
                        for one in ways.get(target, ())
                        if time - one.time < 2 * RETELL_S
                        and (one.channel, one.machine) != (channel, way.machine)
                    )
                    ways[target] = (*others, way)
                if len(ways) > 2 * len(listed):
                    self.ways[of] = {target: its for target, its in ways.items() if target in listed}

    def survey(self, world: World, roster: Roster, clock: Clock) -> HeldUp:
        """Returns when each target was last held up, for those to which that still matters."""
        silences_s = [one.silent_for_s for one in world.policy.conditions.values() if one.silent_for_s]
        if not silences_s:
            self.ways, self.channels, self.machines = {}, {}, {}
            return {}
        time, quiet_s = float(clock.time), max(SILENT_AFTER_S, DELAY_SHARE * min(silences_s))
        for machine in self.machines:
            heard = (max(one.heard_steady, one.vouched_steady) for one in roster.crew(machine))
            if clock.steady - max(heard, default=-math.inf) >= quiet_s:
                self.machines[machine] = time
        since = time - max(silences_s)
        channels = self.channels = {channel: at for channel, at in self.channels.items() if at > since}
        away = {machine: at for machine, at in self.machines.items() if at > since}
        if not (channels or away):
            return {}
        held_up, in_use, away_at = HeldUp(), set[str](), dict.fromkeys(self.machines, 0.0) | away
        for of, ways in self.ways.items():
            listed = world.targets[of]
            for target, its in ways.items():
                refused_at = max([channels.get(one.channel, 0.0) for one in its])
                at = max(refused_at, min([away_at.get(one.machine, time) for one in its]))
                if at and target in listed:
                    held_up.setdefault(of, {})[target] = at
                    in_use.update([one.machine for one in its])
        for machine in away.keys() - in_use:  # It must not cost every later survey this walk.
            del self.machines[machine]
        return held_up
