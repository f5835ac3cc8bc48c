"""What edits of the policy and inventory mean for evidence from before them."""

from collections.abc import Iterator

import msgspec

from galewatch.evidence.observations import Observations, State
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
    instances: dict[int, list[int]] = {}
    """By a recent deploy's position: its service's instances at the time, if they have changed since."""

    def after(self, old: World, seen: Observations, position: int, time: float) -> "Edits":
        """With the edit that led from the old world to the one of `seen`."""
        new, instances = seen.world, {}
        changes = [Redefinition(position, name, before) for name, before in _redefined(old, new)]
        for series, (deploy, _) in seen.deploys.items():
            if time - deploy.ts <= new.deploys_matter_s and old.is_deploy[series]:
                service = old.subject_name(series, "service")
                then = self.instances.get(deploy.position) or old.instances_of(service)
                if then != new.instances_of(service):
                    instances[deploy.position] = then
        return Edits((*self.redefinitions, *changes)[-REDEFINITIONS_MAX:], instances)

    def conditions_at(self, position: int, world: World) -> dict[str, Condition]:
        """The present policy's conditions, each as it was defined at this position."""
        conditions = dict(world.policy.conditions)
        for change in reversed(self.redefinitions):
            now = conditions.get(change.name)
            if change.position > position and now and now.signal == change.before.signal:
                conditions[change.name] = change.before
        return conditions


NO_EDITS = Edits()


def _redefined(old: World, new: World) -> Iterator[tuple[str, Condition]]:
    """Those that differ from their forerunner: a namesake, or else one on that signal that is gone."""
    before, now = old.policy.conditions, new.policy.conditions
    gone = {condition.signal: condition for name, condition in before.items() if name not in now}
    for name, condition in now.items():
        if (forerunner := before.get(name) or gone.get(condition.signal, condition)) != condition:
            yield name, forerunner


def doubt_new_premises(need: Need, seen: Observations, old: World, position: int) -> None:
    """Makes unknown whatever a need now takes for clear, and did not rest on in the old world.

    A series starts clear. For an undo, that would pass for a recovery which no sample has shown.
    """
    for series, condition in sorted(_taken_for_clear(need, seen.world) - _taken_for_clear(need, old)):
        cell = seen.cells.get((series, condition))
        if cell is None or cell.state is State.CLEAR:
            seen.doubt(series, condition, position)


def _taken_for_clear(need: Need, world: World) -> set[tuple[int, str]]:
    premises = brief.premises if (brief := world.brief(need)) else []
    return {(one, p.condition) for p, series, _ in premises if p.state == "clear" for one in series}
