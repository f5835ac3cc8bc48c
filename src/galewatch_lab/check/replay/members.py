"""Checks an incident's hosts against the evidence. Its services and its close are taken as read."""

from galewatch_lab.check.api import Incident
from galewatch_lab.check.evidence.conditions import State
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.policy import Kind, Remedy
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.controls import Controls
from galewatch_lab.check.reading.incidents import Joining
from galewatch_lab.check.replay.world import World

OPENS_WITH_HOSTS = 5


def check_joining(world: World, joining: Joining, rack: str, controls: Controls, findings: Findings) -> None:
    """Only a host of the incident's rack that may be failing joins it."""
    for host in (member for member in joining.members if member.type == "host"):
        kinds = _kinds_for(world, host, controls, with_unlabelled=True)
        is_in_rack = host.id in world.epoch.fleet.hosts_in[rack]
        findings.expect(
            Check.MEMBERS,
            is_in_rack and any(_may_be_failing(world, kind, host) for kind in kinds),
            lambda: f"{host.id} is no failing host of {rack}, and is in {joining}",
        )


def check_members(world: World, view: Incident, controls: Controls, findings: Findings) -> None:
    """An incident has at least five members, and every failing host of its rack while it is open."""
    hosts = [
        Subject("host", host)
        for host in sorted(world.epoch.fleet.hosts_in[view.scope.rack] - {*view.members})
    ]
    left_out = [
        host.id
        for host in hosts
        if view.state == "open"
        if any(
            not world.evidence.lacking(kind, host, surely=True) for kind in _kinds_for(world, host, controls)
        )
    ]
    findings.expect(
        Check.MEMBERS,
        len(view.members) >= OPENS_WITH_HOSTS and not left_out,
        lambda: f"{view} has too few members, or lacks the failing hosts {left_out}",
    )


def _may_be_failing(world: World, kind: Kind, host: Subject) -> bool:
    """A host that has fired goes on failing while its symptom is unknown."""
    evidence, symptom = world.evidence, world.evidence.symptom(kind, host)
    has_fired = evidence.has_ailed(kind, host) or evidence.departures(kind, host)
    return bool(symptom & State.FIRING or (symptom & State.UNKNOWN and has_fired))


def _kinds_for(world: World, host: Subject, controls: Controls, with_unlabelled: bool = False) -> list[Kind]:
    """Lists the kinds whose symptoms make this host a failing one, each once for each of its items.

    `with_unlabelled` adds each kind as a whole, since a series that names no item may fire too.
    """
    whole = [Remedy(name) for name in world.policy.kinds_on("host") if with_unlabelled]
    live = (remedy for remedy in [*world.remedies(host), *whole] if controls.mode(remedy.kind) != "shadow")
    kinds = map(world.policy.kind_of, live)
    return [kind for kind in kinds if not kind.undoes and world.epoch.selects(kind.select, host)]
