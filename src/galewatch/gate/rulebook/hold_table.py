"""The holds in one copy of the controls, with what they cover and when they expire.

The commons has every hold and veto. A decider has those that name its targets, and the fleet-wide ones.
"""

import heapq

from msgspec.structs import replace

from galewatch.gate.records import Hold
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls, Placed
from galewatch.gate.state.coverage import Coverage, Labels
from galewatch.gate.state.incidents import HeldMembers
from galewatch.policy.schema import Target
from galewatch.policy.world import target_key


def is_fleet_wide(hold: Hold) -> bool:
    """Tells whether a hold may bear on any decider's targets. One on a whole host covers its instances."""
    return hold.is_of_many or (hold.of == "host" and hold.kind is None)


class HoldTable:
    def __init__(
        self,
        summary: InventorySummary,
        clock: Clock,
        controls: Controls,
        held_members: HeldMembers | None = None,
    ) -> None:
        """Only a decider asks what an incident's hold covers, and so gives `held_members`."""
        self._summary, self._clock, self._controls = summary, clock, controls
        members = {} if held_members is None else held_members
        self.coverage = Coverage(
            controls, self.labels_of, lambda of, name: members.get(target_key(of, name), ())
        )
        self._list_expiries()

    def obey(self, order: Hold) -> None:
        """Places or releases a hold, once the commons has accepted and completed the order."""
        clock = self._clock
        if order.held:
            self.place(Placed(replace(order, prefix=None, saw="generation"), clock.position, clock.time))
        else:
            self._controls.release(order, clock.position)
            self.coverage.follow(order)

    def place(self, placed: Placed) -> None:
        self._controls.place(placed)
        self.coverage.follow(hold := placed.hold)
        if hold.expires:
            heapq.heappush(self._expiries, (hold.expires, hold.name))
            if len(self._expiries) > 2 * max(len(self._controls.holds), self._listed):
                self._list_expiries()

    def expire(self) -> list[Hold]:
        """Releases the holds whose time has come, and returns one for each name."""
        controls, ended = self._controls, list[Hold]()
        if controls.is_halted and controls.fails_while_halted:
            return ended
        while self._expiries and self._expiries[0][0] <= self._clock.time:
            expires, name = heapq.heappop(self._expiries)
            if due := [placed for placed in controls.holds.get(name, ()) if placed.hold.expires == expires]:
                controls.lift(name, due, self._clock.position)
                self.coverage.follow(due[0].hold)
                ended.append(due[0].hold)
        return ended

    def put_off(self, step_s: float) -> bool:
        """Moves each expiry along with clocks that have stepped. Returns whether there may be any."""
        for name, standing in self._controls.holds.items():
            self._controls.holds[name] = tuple(
                replace(placed, hold=replace(placed.hold, expires=placed.hold.expires + step_s))
                if placed.hold.expires
                else placed
                for placed in standing
            )
        self._list_expiries()
        return bool(self._expiries)

    def lift_kinds(self, kinds: set[str]) -> None:
        """Lifts every hold on kinds that a policy has dropped. Call it just before the table is replaced."""
        for name, standing in list(self._controls.holds.items()) if kinds else ():
            if standing[0].hold.kind in kinds:
                self._controls.lift(name, standing, self._clock.position)

    def labels_of(self, of: Target, target: str) -> Labels | None:
        return self._summary.fleet.labels_of(of, target) if target in self._summary.targets[of] else None

    def _list_expiries(self) -> None:
        """Builds the heap anew. The entry of a hold that is released or replaced stays, and is ignored."""
        holds = self._controls.all_holds
        self._expiries = sorted((hold.expires, hold.name) for hold in holds if hold.expires)
        self._listed = len(self._expiries)
