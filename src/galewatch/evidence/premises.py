"""When an action is admissible: the one definition, which the gate applies at the head of the log."""

import math
from dataclasses import dataclass
from fractions import Fraction
from functools import cache

import msgspec

from galewatch.evidence.observations import Observations
from galewatch.policy.schema import Params, Premise
from galewatch.policy.world import Need

AGENT = "agent"


class Standing(msgspec.Struct, frozen=True, omit_defaults=True):
    """What past decisions have left on one target."""

    in_force: dict[str, str] = {}
    """Each kind that awaits its undo, and who took it."""
    unfinished: str | None = None
    """The kind of the action under way."""
    settled_at: int = 0
    """The position of the last outcome. Reasoning from before it does not count."""
    free_at: float = 0
    """The log time at which the hold-down should end."""
    restored: dict[int, str] = {}
    """For a deploy that was rolled back, by its position: the version that replaced it."""


@dataclass(frozen=True)
class Grounds:
    since: int
    """The premises have held without a break since this position."""
    params: Params
    premises: list[dict[str, str | int]]


@cache
def share_of(share: float, count: int) -> int:
    """The share as it was written, rounded down: 0.15 of 20 is 3, though the doubles' product may be less."""
    return math.floor(Fraction(str(share)) * count)


def possible_params(need: Need, seen: Observations, standing: Standing, time: float) -> Params | None:
    """The action's parameters, or None if past decisions and deploys rule it out whatever the symptoms."""
    action = seen.world.policy.actions[need.kind]
    if need.kind in standing.in_force or need.kind == standing.unfinished:
        return None
    if action.undoes is not None and standing.in_force.get(action.undoes) != AGENT:
        return None
    params: Params = {name: param.value for name, param in action.params.items()}
    if action.reverts_deploy_within_s is not None:
        latest, _ = seen.releases(need.target)
        current, previous = versions(need.target, seen, standing)
        if previous in (None, current) or time - latest.ts > action.reverts_deploy_within_s:
            return None
        params |= {"from": current, "to": previous or ""}
    return params


def versions(service: str, seen: Observations, standing: Standing) -> tuple[str, str | None]:
    """What a service runs, and what it would go back to. A rollback is never itself rolled back."""
    latest, before = seen.releases(service)
    if latest.position in standing.restored:
        return standing.restored[latest.position], None
    return latest.version, standing.restored.get(before.position, before.version) if before else None


def series_of(need: Need, premise: Premise, seen: Observations) -> tuple[list[int], int]:
    """The series that a premise is about, and how many of them must agree with it."""
    policy = seen.world.policy
    signal = policy.conditions[premise.condition].signal
    series = seen.world.series_about(signal, policy.actions[need.kind].target, need.target)
    return series, share_of(premise.on_more_than, len(series)) + 1


def holds_since(need: Need, premise: Premise, seen: Observations, time: float) -> int | None:
    """The position since which enough of the same series have agreed. A flap in the rest voids nothing."""
    series, enough = series_of(need, premise, seen)
    states = (seen.state(one, premise.condition, time) for one in series)
    agreeing = sorted(since for state, since in states if state == premise.state)
    return agreeing[enough - 1] if len(agreeing) >= enough else None


def symptoms_since(need: Need, seen: Observations, time: float) -> list[int] | None:
    """`holds_since` for each of an action's premises, if they all hold."""
    positions = []
    for premise in seen.world.policy.actions[need.kind].when:
        since = holds_since(need, premise, seen, time)
        if since is None:
            return None
        positions.append(since)
    return positions


def last_change(need: Need, signals: list[str], seen: Observations) -> int:
    """The position at which any of these signals last changed for the need's target."""
    world = seen.world
    of = world.policy.actions[need.kind].target
    series = [one for signal in signals for one in world.series_about(signal, of, need.target)]
    return max(map(seen.changed_at, series), default=0)


def grounds(need: Need, seen: Observations, standing: Standing, time: float) -> Grounds | None:
    """Why the action is admissible now, or None if it is not."""
    params = possible_params(need, seen, standing, time)
    positions = None if params is None else symptoms_since(need, seen, time)
    if params is None or positions is None:
        return None
    action = seen.world.policy.actions[need.kind]
    premises: list[dict[str, str | int]] = [
        {"condition": premise.condition, "subject": need.target, "state": premise.state, "since": since}
        for premise, since in zip(action.when, positions, strict=True)
    ]
    if action.reverts_deploy_within_s is not None:
        latest, _ = seen.releases(need.target)
        positions.append(latest.position)
        premises.append({"deploy": latest.version, "subject": need.target, "since": latest.position})
    return Grounds(max(positions), params, premises)
