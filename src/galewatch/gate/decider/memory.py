"""A decider's copy of what all parts of a gate share. The commons has the original, and seals it."""

import msgspec

from galewatch.gate.lockstep import HoldChanges, HoldRow, Opening, SharedMemory, VetoEnded, VetoesOverruled
from galewatch.gate.rulebook.hold_table import is_fleet_wide
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import HOLD_TABLES, Controls, Placed
from galewatch.gate.state.incidents import Failures, HeldMembers
from galewatch.gate.state.roster import Roster
from galewatch.gate.state.sequence import Totals
from galewatch.gate.state_diff import TrackedDict

_NO_CHANGES = HoldChanges([], [])


class DeciderMemory:
    """The holds that name the decider's targets are its own to change, and it reports those changes."""

    def __init__(self) -> None:
        self.cluster, self.clock, self.roster = "", Clock(), Roster()
        self.controls, self.totals = Controls(), Totals()
        self.veto_endings: list[VetoEnded | VetoesOverruled] = []
        """Those that the commons has yet to hear of."""
        self._holds = TrackedDict({}, 0, set())
        self.failures: Failures = {}
        """Those of its own needs, as the commons has last been told them."""
        self.held_members: HeldMembers = {}

    def open(self, opening: Opening) -> None:
        self.follow(opening.shared)
        self.controls.holds = self._holds = TrackedDict(
            {row.name: row.standing for row in opening.holds}, 0, set()
        )
        self.controls.set_at = {row.name: row.set_at for row in opening.holds}
        self.failures.update(opening.failures)
        for incident, key in opening.held_members:
            self.held_members.setdefault(key, set()).add(incident)

    def follow(self, shared: SharedMemory) -> Controls:
        """Takes over all but the holds, in place. Returns the controls as they were."""
        before, self.cluster = msgspec.structs.replace(self.controls), shared.cluster
        for own, given in (self.controls, shared.controls), (self.totals, shared.totals):
            for name, value in msgspec.structs.asdict(given).items():
                if name not in HOLD_TABLES:
                    setattr(own, name, value)
        return before

    def take_hold_changes(self) -> HoldChanges:
        holds = self._holds
        if not (holds.before or self.veto_endings):
            return _NO_CHANGES
        rows = []
        for name, before in holds.before.items():
            standing: tuple[Placed, ...] = holds.get(name, ())
            either = standing or (before if isinstance(before, tuple) else ())
            if not (either and is_fleet_wide(either[0].hold)):
                rows.append(HoldRow(name, standing, self.controls.set_at.get(name, 0)))
        holds.before.clear()
        holds.appended.clear()
        endings, self.veto_endings = self.veto_endings, []
        return HoldChanges(rows, endings)
