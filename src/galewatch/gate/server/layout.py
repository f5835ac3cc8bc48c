"""Chooses how many parts a gate has and which machines may run them, and when it may change that.

More parts mean a start from the newest seal, and moving shards stops the gate while they catch up. So members
take turns.
"""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Iterable

from galewatch.cluster import roster, sizing
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.gate import api, records
from galewatch.gate.pipeline import placement
from galewatch.gate.pipeline.api import PartFailure, Pipeline
from galewatch.gate.pipeline.hosts import MachineLost
from galewatch.gate.pipeline.placement import Zone
from galewatch.gate.pipeline.processes import ProcessPipeline
from galewatch.gate.server.confirmer import StartOver
from galewatch.gate.transport import Layout
from galewatch.log.entries import Entry
from galewatch.wire import gate_parts
from galewatch.wire.fanout import Fanout

log = logging.getLogger(__name__)

ONE_PROCESS = Layout(shards=0)
YOUNG_S = 30.0
"""A cluster that was founded this recently is still starting up, so its gates all change at once."""
NOTICE_S = 2.0
"""A gate makes its wish known for this long first, so that those before it in turn have come to theirs."""
OTHERS_CURRENT_MIN = 2
"""So many are needed to confirm decisions."""
SHUNNED_S = 60.0
"""A machine gets no parts for this long after it was lost, or after two parts failed on it within as long."""
FRESH_SEAL_S = 10.0
"""Shards are moved only so soon after a seal, when they have little to replay."""
_AMPLE_CORES = 1000


class LayoutChooser:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._member = local_machine, local_machine.machine
        self._gates, self._supervisors = (
            Fanout(local_machine, Port.GATE),
            Fanout(local_machine, Port.SUPERVISOR),
        )
        self.layout = ONE_PROCESS
        """It only grows, since idle parts cost less than a start."""
        self.series = 0
        """The largest fleet that it has chosen for."""
        self._wished_at: float | None = None
        self._is_changing = False
        self._failed_at: dict[Machine, float] = {}
        self._shunned_until: dict[Machine, float] = {}

    async def begin(self, fleet_series: int) -> Zone | None:
        """Chooses the layout for a start. Returns the machines for its parts, or None for one process."""
        self.series = max(self.series, fleet_series)
        if self.layout == ONE_PROCESS and not self._may_divide(self.series):
            return None
        zone = await self._survey(roster.read(self._local_machine).machines, self.series)
        self.layout = _larger(self.layout, self._wanted(zone))
        return None if self.layout == ONE_PROCESS else zone

    def foresee(self, entries: Iterable[Entry]) -> None:
        """Takes entries that a gate with no fleet is about to fold. It raises `StartOver` if the first
        inventory is among them, and calls for another layout or for other machines."""
        for entry in entries:
            series = 0
            with contextlib.suppress(
                Exception
            ):  # The fold fails on a record that cannot be read, in its turn.
                record = records.unpack_record(entry.payload) if entry.holds_record else None
                series = record.series if isinstance(record, records.Configure) else 0
            if series > self.series and self._may_divide(series):
                self.series, cores = series, sizing.usable_cores(self._local_machine)
                others = self._others(roster.read(self._local_machine).machines)
                wanted = self._wanted(
                    Zone(self._member, dict.fromkeys([self._member, *others], cores), series)
                )
                if _larger(self.layout, wanted) != self.layout or (others and wanted != ONE_PROCESS):
                    raise StartOver(f"the first inventory calls for {_in_words(wanted)}")

    async def review(self, pipeline: Pipeline, fleet_series: int) -> None:
        """Takes the pipeline of a gate that is current. In its turn it moves shards, or raises
        `StartOver`."""
        spread = pipeline if isinstance(pipeline, ProcessPipeline) else None
        if spread and spread.is_mending:
            return
        self._is_changing, series = False, sizing.with_slack(fleet_series)
        if not (spread or self._may_divide(series)):
            return
        zone = await self._survey(pipeline.view.roster.machines, series)
        wanted, moves = _larger(self.layout, self._wanted(zone)), {}
        if spread:
            in_use = {machine: spread.zone.cores[machine] for machine in spread.places.values()}
            spread.zone = zone = Zone(self._member, {**in_use, **zone.cores}, spread.zone.series)
            better = placement.rebalanced(spread.layout, zone, spread.places)
            moves = dict(better.items() - spread.places.items())
        if wanted == self.layout and not moves:
            self._wished_at = None
        elif await self._may_change(pipeline.view.clock.steady):
            if wanted != self.layout:
                self.layout, self.series, self._wished_at, self._is_changing = wanted, series, None, True
                raise StartOver(f"the fleet calls for {_in_words(wanted)}")
            if (
                spread
                and not spread.is_mending
                and spread.zone is zone
                and time.monotonic() - spread.sealed_at < FRESH_SEAL_S
            ):
                self._wished_at, self._is_changing = None, True
                log.info(
                    "moving %s", ", ".join(f"{shard} to {machine.name}" for shard, machine in moves.items())
                )
                spread.move(moves)

    def note_failure(self, machine: Machine, failure: PartFailure) -> None:
        now = time.monotonic()
        if isinstance(failure, MachineLost) or now - self._failed_at.get(machine, -math.inf) < SHUNNED_S:
            self._shunned_until[machine] = now + SHUNNED_S
        self._failed_at[machine] = now

    def stance(self, is_current: bool) -> api.LayoutStatus:
        return api.LayoutStatus(self._member.zone, is_current, self._wished_at is not None, self._is_changing)

    def _may_divide(self, series: int) -> bool:
        """Returns whether the fleet would get several processes, if its zone had cores enough."""
        return sizing.processes(self._local_machine, series, 0, other_cores=_AMPLE_CORES).shards > 0

    def _wanted(self, zone: Zone) -> Layout:
        reasons_itself = len(zone.cores) == 1
        chosen = sizing.processes(
            self._local_machine, zone.series, reasons_itself, other_cores=zone.other_cores
        )
        return Layout(chosen.shards, chosen.deciders) if chosen.shards else ONE_PROCESS

    def _others(self, machines: Iterable[Machine]) -> list[Machine]:
        """Returns the zone's workers that are not shunned. In a replacement the list has a second member,
        which runs a gate of its own, and may still have this one as a worker."""
        now, member = time.monotonic(), self._member
        workers = (machine for machine in machines if machine.zone == member.zone and not machine.holds_log)
        others = (machine for machine in workers if machine.name != member.name)
        located = (roster.locate(self._local_machine, machine) for machine in others)
        return [machine for machine in located if self._shunned_until.get(machine, now) <= now]

    async def _survey(self, machines: Iterable[Machine], series: int) -> Zone:
        """Leaves out the machines that do not answer, or that have another release."""
        others, cores = self._others(machines), {self._member: sizing.usable_cores(self._local_machine)}
        answers = await self._supervisors.ask(others, gate_parts.CAPACITY, None)
        for machine in others:
            if (capacity := answers.get(machine.name)) and capacity.release == _own_release():
                cores[machine] = capacity.cores
        return Zone(self._member, cores, series)

    async def _may_change(self, steady: float) -> bool:
        now = asyncio.get_running_loop().time()
        self._wished_at = self._wished_at or now
        if steady <= YOUNG_S:
            return True
        if now - self._wished_at < NOTICE_S:
            return False
        others = [machine for machine in roster.members(self._local_machine) if machine != self._member]
        return is_its_turn(self._member.zone, (await self._gates.ask(others, api.STANCE, None)).values())


_own_release = functools.cache(gate_parts.installed_release)


def _larger(first: Layout, second: Layout) -> Layout:
    return Layout(*map(max, first, second))


def _in_words(layout: Layout) -> str:
    return f"{layout.shards} shards" + f" and {layout.deciders} deciders" * (layout.deciders > 1)


def is_its_turn(zone: int, others: Iterable[api.LayoutStatus]) -> bool:
    """`others` are the gates that answered."""
    current = 0
    for other in others:
        if other.is_changing or (other.is_current and other.wishes_to_change and other.zone < zone):
            return False
        current += other.is_current
    return current >= OTHERS_CURRENT_MIN
