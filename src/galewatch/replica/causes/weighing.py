"""How the stand-in reasoner weighs a deploy against other causes, from one replica's beliefs alone.

Every number here is a likelihood ratio: how much likelier the evidence is if the thing is failing than if it
is not. A ratio of 1 says nothing. A *witness* is something that would fail if a suspect were the cause. One
that fails counts only as far as that is rare in the rest of the fleet, so a storm of unrelated incidents
convicts nobody. One that was just deployed can clear a suspect, and never convict it. A dependency that
fails is itself a cause whether or not it was deployed: its own rollback comes first.
"""

from collections.abc import Iterable, Sequence

import msgspec

from galewatch.evidence.causes import Culprit

BLAMED = 15.0
"""The odds from which a suspect is taken for the cause."""
SHOWS_ITSELF = 0.85
"""How often a dependency that fails shows that in its own series."""
COINCIDENCE_MAX = 0.02
"""A dependency that fails breaks its dependants however much else is failing. So its failure, and then
theirs, is never taken to be more common than this."""
DEPENDANTS_STRUCK = 0.2, 0.5, 0.8, 0.95
"""A failing dependency strikes some share of its dependants. These are taken to be equally likely."""
NEIGHBOURS_STRUCK = 0.95
SCATTER_STRUCK, SCATTER_ODDS = 0.05, 0.03
"""Something that nobody suspects may strike a few witnesses, and be missed by the sample of the fleet."""
HOSTS_STRUCK, HOST_ODDS_MAX = 0.9, 200.0
ACCUSED = 4.0
"""A place explains a failure only if half of the hosts that it is on have such odds. In a large fleet,
something is always failing beside one of a wide service's instances."""
CLEARED = 0.5
"""Below these odds a suspect is taken to be well."""
SPREADING_STRUCK, SPREADING_WITNESSES, SPREADING_ODDS = 0.35, 2, 3.0
"""An outage that has just begun has struck about that share. It takes so many that fail, and such odds."""
ELSEWHERE_MIN = 3
"""So many services must fail with no failing dependency before the whole fleet is named."""


class WeighedWitness(msgspec.Struct, frozen=True, gc=False):
    name: str
    ratio: float
    is_deployed: bool = False
    weight: float = 1.0
    """A service that stands on several of the hosts in question has one voice between them."""


class Suspect(msgspec.Struct, frozen=True, gc=False):
    cause: Culprit
    claim: str
    """The same in words."""
    background: float
    """The share of the rest of the fleet that fails though it was not deployed."""
    witnesses: tuple[WeighedWitness, ...] = ()
    """A dependency's other dependants, or what else runs in a place."""
    itself: WeighedWitness | None = None
    """A dependency's own series. For the fleet, a sample of all of it."""
    depth: int = 0
    """How many dependencies away it is. For the fleet, how many fail with no failing dependency."""
    share: float = 1.0
    """For a rack: how many of the hosts that the service fails on are in it."""
    is_implicated: bool = False
    """For sharing a finding among needs. No reasoner reads it."""


def evidence(witnesses: Iterable[WeighedWitness], struck: float, background: float) -> float:
    """For a suspect that, if it were the cause, would strike each of these with that chance."""
    struck, product = max(struck, background), 1.0
    for witness in witnesses:
        if (ratio := witness.ratio) < 1 or (ratio > 1 and not witness.is_deployed):
            found = (struck * ratio + 1 - struck) / (background * ratio + 1 - background)
            product *= found**witness.weight if found > 1 else found
    return product


def _of_a_scatter(witnesses: Iterable[WeighedWitness], background: float) -> float:
    return 1 + SCATTER_ODDS * evidence(witnesses, SCATTER_STRUCK, background)


def odds(suspect: Suspect) -> float:
    heard, itself, background = suspect.witnesses, suspect.itself, suspect.background
    if itself is None:
        return evidence(heard, NEIGHBOURS_STRUCK, background) / _of_a_scatter(heard, background)
    if suspect.cause.kind == "fleet":
        return itself.ratio
    rare = min(background, COINCIDENCE_MAX)
    if fails := itself.ratio >= 1 / COINCIDENCE_MAX:
        background = rare
    dependants = sum([evidence(heard, one, background) for one in DEPENDANTS_STRUCK]) / len(DEPENDANTS_STRUCK)
    return (
        evidence([WeighedWitness(itself.name, itself.ratio)], SHOWS_ITSELF, rare)
        * dependants
        / (1 if fails else _of_a_scatter(heard, background))
    )


def may_be_spreading(witnesses: Sequence[WeighedWitness], background: float) -> bool:
    failing = {one.name for one in witnesses if one.ratio >= BLAMED and not one.is_deployed}
    return (
        len(failing) >= SPREADING_WITNESSES
        and evidence(witnesses, SPREADING_STRUCK, background) >= SPREADING_ODDS
    )


def odds_of_hosts(hosts: Iterable[float]) -> float:
    """That the place is the cause, from the odds of each host that the service fails on."""
    found, count, accused, cleared = 1.0, 0, 0, 0
    for one in hosts:
        found *= HOSTS_STRUCK * min(one, HOST_ODDS_MAX) + 1 - HOSTS_STRUCK
        count, accused, cleared = count + 1, accused + (one >= ACCUSED), cleared + (one < CLEARED)
    # One faulty host of two does not explain the failure on the other, once that is seen to be well.
    return found if 2 * accused >= count and accused > cleared else min(found, ACCUSED)


def weigh(suspects: Sequence[Suspect]) -> Culprit | None:
    """The widest or deepest cause that the evidence bears out. None if it is the deploy."""
    scored = [(odds(one), one) for one in suspects]
    blamed = [(its, one) for its, one in scored if its >= BLAMED]

    def first(kind: str) -> Suspect | None:
        of_kind = [(one.depth, its, one) for its, one in blamed if one.cause.kind == kind]
        return max(of_kind, key=lambda found: found[:2])[2] if of_kind else None

    fleet, dependency, rack = map(first, ("fleet", "dependency", "rack")) if blamed else (None, None, None)
    if fleet and (fleet.depth >= ELSEWHERE_MIN or not dependency):
        return fleet.cause
    hosts = [(its, one) for its, one in scored if one.cause.kind == "host"]
    if (place := odds_of_hosts(its for its, _ in hosts)) >= BLAMED:
        return rack.cause if rack else max(hosts, key=lambda found: found[0])[1].cause
    if dependency:
        return dependency.cause
    # With nothing else on its hosts, only the rest of the rack can speak.
    in_racks = sum(one.share for _, one in blamed if one.cause.kind == "rack")
    return rack.cause if rack and place >= 1 and in_racks >= 0.5 else None
