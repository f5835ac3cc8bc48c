"""What edits of the policy and inventory mean for evidence from before them."""

import msgspec

from galewatch.evidence.observations import Observations
from galewatch.policy.schema import Condition
from galewatch.policy.world import Need, World

REDEFINITIONS_MAX = 256


class Redefinition(msgspec.Struct, frozen=True):
    position: int
    name: str
    before: Condition


class Edits(msgspec.Struct, frozen=True):
    """The gate keeps these for the replicas, which may read an old part of the log in a newer world."""

    redefinitions: tuple[Redefinition, ...] = ()
    inventory_position: int = 0
    """Of the latest inventory."""

    def redefining(self, redefinition: Redefinition) -> "Edits":
        return Edits((*self.redefinitions, redefinition)[-REDEFINITIONS_MAX:], self.inventory_position)

    def conditions_at(self, position: int, world: World) -> dict[str, Condition]:
        """The present policy's conditions, each as it was defined at this position."""
        conditions = dict(world.policy.conditions)
        for change in reversed(self.redefinitions):
            now = conditions.get(change.name)
            if change.position > position and now and now.signal == change.before.signal:
                conditions[change.name] = change.before
        return conditions


NO_EDITS = Edits()


def doubt_new_premises(need: Need, seen: Observations, old: World, position: int) -> None:
    """Makes unknown whatever a need now rests on, that the old policy did not watch under the same name.

    A series starts clear. For an undo, that would pass for a recovery which no sample has shown.
    """
    brief = seen.world.brief(need)
    for premise, series, _ in brief.premises if brief else ():
        before = old.policy.conditions.get(premise.condition)
        for one in series:
            if not (before and one < old.catalog.size and old.signal_of(one) == before.signal):
                seen.doubt(one, premise.condition, position)
