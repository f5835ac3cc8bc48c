"""What the gate stores of incidents. `commons/incidents.py` opens and closes them."""

from typing import NamedTuple

import msgspec

from galewatch.gate.state.clock import Moment
from galewatch.policy.world import Need

Failures = dict[Need, tuple[str, ...]]
"""The needs whose symptoms have fired and have not gone, of kinds that are not in shadow. A service's need
comes with the hosts of its failing instances, and a host's with none."""
FailureChanges = dict[Need, tuple[str, ...] | None]
"""As `Failures`, with None for a need that fails no longer."""
HeldMembers = dict[str, set[int]]
"""By `target_key`: the incidents on hold that a target has ever joined."""


class Incident(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    rack: str
    opened: float
    """This and `closed` are log times."""
    rack_size: int
    quiet_since: Moment | None = None
    """Since when too few of its hosts have been failing to keep it open."""
    closed: float | None = None


class Member(NamedTuple):
    incident: int
    key: str
    """Its `target_key`."""


class Membership(NamedTuple):
    joined: int
    """The position at which it last joined."""
    has_left: bool = False
    """A host has joined another incident, or a service no longer fails on this one's hosts alone. A hold on
    the incident still covers it."""


class IncidentState(msgspec.Struct):
    failures: Failures = {}
    by_id: dict[int, Incident] = {}
    last_id: int = 0
    members: dict[Member, Membership] = {}
    newly_held: dict[Member, None] = {}
    """The new members of incidents that are on hold, until the deciders have been told of them."""


def rack_key(rack: str) -> str:
    """Names a rack as `target_key` names a target."""
    return f"rack:{rack}"
