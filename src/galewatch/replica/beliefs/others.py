"""The services of the groups that a worker does not run.

It gets none of their samples, so it cannot judge their versions. It keeps only when each was deployed and
last made progress, which a survey asks of its witnesses. A group that moves to it brings a new session.
"""

from msgspec.structs import replace

from galewatch.policy.topology import Touched
from galewatch.policy.world import World


class Others:
    def __init__(self, world: World) -> None:
        self.world, self._groups = world, set[str]()
        self._own: set[str] | None = None

    def are_all_but(self, own: set[str] | None) -> None:
        """A group that comes later is taken for its own, until it is told of its groups again."""
        if own is not self._own:
            self._own, self._groups = own, set() if own is None else set(self.world.groups) - own

    def have(self, service: int) -> bool:
        """By slot."""
        group = self.world.topology.columns["group"].item(service) if self._groups else -1
        return group >= 0 and self.world.groups[group] in self._groups

    def have_series(self, series: int) -> bool:
        """Of deploys."""
        return bool(self._groups) and self.have(self.world.subject_of(series))

    def left_out_of(self, touched: Touched) -> Touched:
        """Without what a patch says of their instances' versions and moves."""
        world = self.world
        self._groups.difference_update(touched.new_groups)  # One that has returned may fall to this worker.
        if not self._groups or self._are_instances_shared():
            return touched
        slots, services = world.targets["service"], world.catalog.instance_services
        return replace(
            touched,
            moves=[move for move in touched.moves if not self.have(slots[move.service])],
            reversioned={
                slot: old for slot, old in touched.reversioned.items() if not self.have(services[slot])
            },
            old_census={slot: old for slot, old in touched.old_census.items() if not self.have(slot)},
        )

    def _are_instances_shared(self) -> bool:
        """Whether an action on a host or a tenant reads instances, which may be of any service."""
        signals = self.world.policy.signals
        return any(
            signals[name].of == "instance" and of != "service" for name, of, _ in self.world.reading_rules()
        )
