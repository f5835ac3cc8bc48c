"""When an action is admissible."""

import msgspec

from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Dossier
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Observations, State
from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.schema import Params, Premise
from galewatch_compat.release_0_5_0.policy.world import Need


class Grounds(msgspec.Struct, frozen=True, gc=False):
    since: int
    """The premises have held without a break since this position."""
    params: Params
    positions: list[int]
    """The same, for each premise."""


def possible_params(need: Need, seen: Observations, dossier: Dossier, time: float) -> Params | None:
    """The action's parameters, or None if past decisions and deploys rule it out whatever the symptoms."""
    action = seen.world.policy.actions[need.kind]
    if need.kind in dossier.in_force or ((act := dossier.unfinished) and act.kind == need.kind):
        return None
    if action.undoes is not None and not (
        (force := dossier.in_force.get(action.undoes)) and force.by == AGENT
    ):
        return None
    params: Params = {name: param.value for name, param in action.params.items()} if action.params else {}
    if action.reverts_deploy_within_s is not None:
        latest, _ = seen.releases(need.target)
        current, previous = versions(need.target, seen, dossier)
        if previous in (None, current) or time - latest.ts > action.reverts_deploy_within_s:
            return None
        params |= {"from": current, "to": previous or ""}
    return params


def versions(service: str, seen: Observations, dossier: Dossier) -> tuple[str, str | None]:
    """What a service runs, and what it would go back to. A rollback is never itself rolled back."""
    latest, before = seen.releases(service)
    if latest.position in dossier.restored:
        return dossier.restored[latest.position], None
    return latest.version, dossier.restored.get(before.position, before.version) if before else None


def agreeing_since(
    premise: Premise, series: list[int], enough: int, seen: Observations, time: float
) -> int | None:
    """The position since which enough of the same series have agreed. A flap in the rest voids nothing."""
    agreeing, spare = [], len(series) - enough
    for one in series:
        state, since = seen.state(one, premise.condition, time)
        if state == premise.state:
            agreeing.append(since)
        elif (spare := spare - 1) < 0:
            return None
    agreeing.sort()
    return agreeing[enough - 1] if series else None


def symptoms_since(need: Need, seen: Observations, time: float) -> list[int] | None:
    """The position since which each of an action's premises has held, if they all hold."""
    brief, positions = seen.world.brief(need), []
    if brief is None:
        return None
    for premise, series, enough in brief.premises:
        since = agreeing_since(premise, series, enough, seen, time)
        if since is None:
            return None
        positions.append(since)
    return positions


def doubt_new_premises(need: Need, seen: Observations, old: World, position: int) -> None:
    """Makes unknown whatever a need now takes for clear, and did not rest on in the old world.

    A series starts clear. For an undo, that would pass for a recovery which no sample has shown.
    """
    for series, condition in sorted(_taken_for_clear(need, seen.world) - _taken_for_clear(need, old)):
        doubt_if_clear(seen, series, condition, position)


def doubt_if_clear(seen: Observations, series: int, condition: str, position: int) -> None:
    cell = seen.cells.get((series, condition))
    if cell is None or cell.state is State.CLEAR:
        seen.doubt(series, condition, position)


def _taken_for_clear(need: Need, world: World) -> set[tuple[int, str]]:
    premises = brief.premises if (brief := world.brief(need)) else []
    return {(one, p.condition) for p, series, _ in premises if p.state == "clear" for one in series}


def last_change(need: Need, signals: list[str], seen: Observations) -> int:
    """The position at which any of these signals last changed for the need's target."""
    world, position = seen.world, 0
    for signal in signals:
        for one in world.series_about(signal, world.policy.actions[need.kind].target, need.target):
            position = max(position, seen.changed_at(one))
    return position


def grounds(need: Need, seen: Observations, dossier: Dossier, time: float) -> Grounds | None:
    """Why the action is admissible now, or None if it is not."""
    params = possible_params(need, seen, dossier, time)
    positions = None if params is None else symptoms_since(need, seen, time)
    if params is None or positions is None:
        return None
    since = max(positions)
    if seen.world.policy.actions[need.kind].reverts_deploy_within_s is not None:
        since = max(since, seen.releases(need.target)[0].position)
    return Grounds(since, params, positions)


def cited(need: Need, found: Grounds, seen: Observations) -> list[dict[str, str | int]]:
    """The premises, as a decision lists them."""
    action = seen.world.policy.actions[need.kind]
    premises: list[dict[str, str | int]] = [
        {"condition": premise.condition, "subject": need.target, "state": premise.state, "since": since}
        for premise, since in zip(action.when, found.positions, strict=True)
    ]
    if action.reverts_deploy_within_s is not None:
        latest, _ = seen.releases(need.target)
        premises.append({"deploy": latest.version, "subject": need.target, "since": latest.position})
    return premises
