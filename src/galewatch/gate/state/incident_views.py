"""Incidents as clients see them, and the request by which gateways read those."""

import sys
from typing import Literal

import msgspec

from galewatch.wire.methods import Method


class Scope(msgspec.Struct, frozen=True):
    rack: str


class IncidentView(msgspec.Struct, frozen=True, kw_only=True):
    """The counts are of hosts, as they are now. A host counts only for the last incident that it joined."""

    id: int
    state: Literal["open", "closed"]
    scope: Scope
    failing: int
    of: int
    """How many hosts the rack has, or had at the close."""
    acted: int
    """Those on which a real action is under way or in force."""
    awaiting_approval: int
    blocked: dict[str, int]
    """By the rule that holds a failing host's action back."""
    acted_by_kind: dict[str, int]
    awaiting_by_kind: dict[str, int]
    halted_by_kind: dict[str, int]
    """Those on which the agent has given up after that kind."""
    services: int
    """How many services are members."""
    held: bool
    """Whether a hold on it keeps every action off every member."""
    held_in_part: list[str] = []
    """What each of its other holds covers, such as `for drain_host among team=pay`."""
    opened: float
    closed: float | None
    prefix: int
    """An order that names this prefix covers nothing that has begun to wait since."""
    members: list[str] | msgspec.UnsetType = msgspec.UNSET
    """The ids of all the hosts and services that have joined. It is given only for a single incident."""


class IncidentTotals(msgspec.Struct, frozen=True):
    """The last four count the hosts of all open incidents."""

    open: int
    remembered: int
    """The open incidents and the closed ones together."""
    failing: int
    acted: int
    awaiting_approval: int
    blocked: dict[str, int]


class IncidentsWanted(msgspec.Struct, frozen=True):
    index: int
    limit: int = sys.maxsize
    id: int | None = None
    """Only this one."""
    rack: str | None = None
    """Only those of this rack."""
    with_members: bool = False


INCIDENTS: Method[IncidentsWanted, list[IncidentView]] = Method(
    "incidents", IncidentsWanted, list[IncidentView]
)
