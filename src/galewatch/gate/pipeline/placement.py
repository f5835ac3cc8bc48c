"""Which of a zone's machines runs each part of its gate. It does no IO, and no result depends on the choice.

The dealer stays on the member, beside the log. The deciders and the commons trade messages several times a
round, so they share a machine. Each shard goes to whichever machine would then be least busy in a storm.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from operator import attrgetter
from typing import NamedTuple

from galewatch.cluster import sizing
from galewatch.cluster.config import Machine
from galewatch.gate.parts import assembly
from galewatch.gate.transport import DEALER, Address, Layout

MEMBER_BUSY_MAX = 0.85
"""The deciders stay on the member unless they would make it busier than this, and than the other machines.
There they need no network, and no other machine's death restarts the gate."""
SPARED_SERIES_MIN, SPARED_OTHERS_MIN = 7_000_000, 3
"""With so large a fleet and so many other machines, the member runs no shard. Its dealer and its feeder are
then the busiest threads of the zone, and should never wait for a core."""

Places = dict[Address, Machine]


class Zone(NamedTuple):
    member: Machine
    cores: Mapping[Machine, float]
    """Of the member, and of each other machine that may be given parts."""
    series: int
    """The fleet's live ones."""

    def without(self, machine: Machine) -> "Zone":
        return self._replace(cores={other: cores for other, cores in self.cores.items() if other != machine})

    @property
    def other_cores(self) -> float:
        return sum(cores for machine, cores in self.cores.items() if machine != self.member)

    @property
    def hosts(self) -> list[Machine]:
        """The machines that may run shards, in the order of their names."""
        is_spared = self.series >= SPARED_SERIES_MIN and len(self.cores) > SPARED_OTHERS_MIN
        machines = (machine for machine in self.cores if not (is_spared and machine == self.member))
        return sorted(machines, key=attrgetter("name"))

    def usual_load(self, machine: Machine) -> float:
        """Returns the cores that a machine needs in a storm, before it is given shards or deciders."""
        others, is_member = len(self.cores) - 1, machine == self.member
        share = float(not others) if is_member else 1 / others
        return sizing.storm_cores(self.series, share, self.cores[machine], is_member)


def place(layout: Layout, zone: Zone) -> Places:
    deciding = [address for address in assembly.addresses(layout) if address.role != "shard"]
    needed, home = sizing.STORM_CORES * len(deciding), zone.member
    machines = sorted(zone.cores, key=attrgetter("name"))
    busy = {machine: (zone.usual_load(machine) + needed) / zone.cores[machine] for machine in machines}
    others = [machine for machine in zone.cores if machine != home]
    others_load = sum(map(zone.usual_load, others)) + needed + sizing.STORM_CORES * layout.shards
    if others and busy[home] > max(MEMBER_BUSY_MAX, others_load / zone.other_cores):
        home = min(busy, key=busy.__getitem__)
    return with_shards(layout, zone, {DEALER: zone.member} | dict.fromkeys(deciding, home))


def with_shards(layout: Layout, zone: Zone, settled: Places) -> Places:
    """Adds a place for each shard that has none."""
    places, each = dict(settled), sizing.STORM_CORES
    loads = {machine: zone.usual_load(machine) for machine in zone.cores}
    for address, machine in places.items():
        loads[machine] += each * (address != DEALER)
    for shard in layout.shard_addresses:
        if shard not in places:
            places[shard] = min(zone.hosts, key=lambda machine: (loads[machine] + each) / zone.cores[machine])
            loads[places[shard]] += each
    return places


def rebalanced(layout: Layout, zone: Zone, places: Places) -> Places:
    """Gives each machine as many shards as a fresh placement would, and moves as few as it can."""
    settled = {address: machine for address, machine in places.items() if address.role != "shard"}
    room = _shard_counts(with_shards(layout, zone, settled).items())
    leaving = []
    for shard in layout.shard_addresses:
        room[places[shard]] -= 1
        if room[places[shard]] < 0:
            leaving.append(shard)
    return places | dict(zip(leaving, room.elements(), strict=True))


def _shard_counts(places: Iterable[tuple[Address, Machine]]) -> Counter[Machine]:
    return Counter(machine for address, machine in places if address.role == "shard")
