"""The commons' record of holds and vetoes: its copy of the deciders' own, and the vetoes that have ended.

Invariant: a veto stays ended only while the log shows the recovery that ended it. So an ended one is
remembered here, and stands again if those samples are retracted.
"""

from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import replace

from galewatch.gate.lockstep import HoldChanges, VetoEnded, VetoesOverruled
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.records import Hold, hold_name
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.kinds import reads_instances
from galewatch.gate.state.controls import Controls, EndedVeto, Placed, for_a_person, is_repeat
from galewatch.gate.state.memory import remember
from galewatch.policy.world import Need

ENDED_MAX = 4096
_NAME = attrgetter("name")


class VetoRecords:
    def __init__(self, summary: InventorySummary, controls: Controls) -> None:
        self._summary, self._controls = summary, controls

    def copy(self, changes: Iterable[HoldChanges]) -> bool:
        """Takes every decider's changes, in an order that no layout alters. Returns whether any came."""
        controls, changes = self._controls, list(changes)
        rows = sorted((row for own in changes for row in own.standing), key=_NAME)
        for name, standing, set_at in rows:
            if standing:
                controls.holds[name], controls.set_at[name] = standing, set_at
            else:
                controls.forget_holds(name)
        endings = sorted((ending for own in changes for ending in own.endings), key=_NAME)
        for ending in endings:
            if isinstance(ending, VetoEnded):
                self._remember(ending.name, ending.ended)
            else:
                self._forget(ending)
        return bool(rows or endings)

    def _remember(self, name: str, ended: EndedVeto) -> None:
        table = self._controls.ended_vetoes
        others = [other for other in table.pop(name, ()) if not is_repeat(other.veto, ended.veto)]
        remember(table, name, (*others[1 - ENDED_MAX :], ended), ENDED_MAX)

    def _forget(self, overruled: VetoesOverruled) -> None:
        self._controls.forget_ended(overruled.name, overruled.covers)

    def forget_restored(self, veto: Hold) -> None:
        """Forgets that a veto ended, since its decider is placing it again."""
        self._controls.forget_ended(veto.name, lambda ended: ended == veto)

    def note_departures(self, change: InventorySummaryChange) -> bool:
        """Notes a patch's departures on ended vetoes, in case they stand again. Returns whether any changed.

        Any instance counts, since one that left in good health may have had only samples that will be
        retracted.
        """
        table, kinds_on, has_changed = self._controls.ended_vetoes, self._summary.kinds_on, False
        if not table:
            return False
        reading = {
            of: [kind for kind in kinds_on[of] if reads_instances(self._summary.policy, kind)]
            for of in kinds_on
        }
        left = [(target.of, target.name) for target in change.targets if target.slot is None]
        names = [hold_name(of, target, kind) for of, target in left for kind in kinds_on[of]]
        names += [hold_name(of, target, kind) for of, target in change.deserted for kind in reading[of]]
        for name in filter(table.__contains__, names):
            noted = tuple(replace(ended, veto=for_a_person(ended.veto)) for ended in table[name])
            has_changed |= noted != table[name]
            table[name] = noted
        return has_changed

    def holds_for_parts(self, change: InventorySummaryChange) -> list[Placed]:
        """Returns copies of the holds on a service that is split by namespace, once for each new part."""
        controls, copies = self._controls, []
        services = (target for target in change.targets if target.of == "service" and target.slot is not None)
        for part in map(_NAME, services) if controls.merged else ():
            for kind in None, *self._summary.policy.actions:
                name = hold_name("service", part.partition("/")[2], kind)
                if part not in (seen := controls.merged.get(name, (part,))):
                    controls.merged[name] = (*seen, part)
                    for placed in controls.holds[name]:
                        own = replace(for_a_person(placed.hold), target=part, prefix=None)
                        copies.append(Placed(own, change.position, change.now.time, placed.outlasted))
        return copies

    def ended(self) -> dict[Need, tuple[EndedVeto, ...]]:
        """Returns the ended vetoes of the kinds that the policy still has."""
        tables = self._controls.ended_vetoes.values()
        return {_need_of(ended[0].veto): ended for ended in tables if self._is_declared(ended[0].veto)}

    def awaited(self) -> dict[Need, float]:
        """Returns the needs whose vetoes a healthy run ends, and from when that counts for them all."""
        oldest_first = sorted(self._standing(), key=attrgetter("since"))
        return {_need_of(veto.hold): veto.since for veto in oldest_first if veto.hold.until == "recovery"}

    def vetoed(self) -> dict[Need, float | None]:
        """Returns the inventory's needs that are under a veto. Each has its time from `awaited`, if any."""
        awaited, needs = self.awaited(), (_need_of(veto.hold) for veto in self._standing())
        return {need: awaited.get(need) for need in needs if self._summary.knows(need)}

    def _standing(self) -> list[Placed]:
        return [veto for standing in self._controls.holds.values() for veto in standing if veto.hold.is_veto]

    def _is_declared(self, veto: Hold) -> bool:
        action = self._summary.policy.actions.get(veto.kind or "")
        return action is not None and action.target == veto.of


def _need_of(veto: Hold) -> Need:
    return Need(veto.kind or "", veto.target)
