"""What lies behind a count, a page or a rack, a few rows at a time."""

from collections.abc import Sequence
from typing import Literal, TypeVar

import msgspec

from galewatch.gate.records import Hold
from galewatch.gate.state.page import Page
from galewatch.gate.state.pages import targets_of
from galewatch.gate.view.prospects import covers
from galewatch.gate.view.view import GateView
from galewatch.policy.schema import Target
from galewatch.policy.world import Need, split_key, target_key
from galewatch.wire.methods import Method

T = TypeVar("T")
ListName = Literal["deciding", "blocked", "silent", "page", "incident", "rack", "host", "tenant", "service"]
OF_INVENTORY = "rack", "host", "tenant", "service"
"""These list a rack's or a service's hosts, and a host's or a tenant's services."""


class ListingRequest(msgspec.Struct, frozen=True):
    index: int
    name: ListName
    id: str
    """The page's key, the incident's id, or the id of what the inventory has."""
    offset: int
    limit: int

    def part_of(self, items: Sequence[T]) -> Sequence[T]:
        return items[self.offset : self.offset + self.limit]


class Row(msgspec.Struct, frozen=True):
    of: Target | None
    """A page does not say which sort its targets are."""
    target: str
    note: str = ""
    state: str = ""
    """For a rack's host or an incident's member that is not well: `TargetStatus.word`."""
    labels: dict[str, str] | msgspec.UnsetType = msgspec.UNSET
    """Those of a rack's host, until `with_standings` has used them."""


class Listing(msgspec.Struct, frozen=True):
    total: int
    rows: list[Row]


class Selector(msgspec.Struct, frozen=True):
    index: int
    of: Target
    select: tuple[str, ...]
    scope: tuple[tuple[str, ...], ...] | None = None


COUNT_MATCHES: Method[Selector, int] = Method("count_matches", Selector, int)
LIST: Method[ListingRequest, Listing] = Method("list", ListingRequest, Listing)
PAGE: Method[tuple[int, str], Page | None] = Method("page", tuple[int, str], Page | None)
"""Takes an index of the log, and a key."""
RACKS: Method[int, list[str]] = Method("racks", int, list[str])
"""A gate answers this once it has reached an index of the log."""


def listed(view: GateView, wanted: ListingRequest) -> Listing:
    """For the lists that need neither the inventory nor the evidence."""
    if wanted.name == "incident":
        keys = list(view.incidents.keys.get(int(wanted.id), ()))
        return Listing(
            len(keys), [_with_state(view, Row(*split_key(key)), []) for key in wanted.part_of(keys)]
        )
    if wanted.name == "page":
        targets = targets_of(view.memory.pages, wanted.id)
        return Listing(len(targets), [Row(None, target) for target in wanted.part_of(targets)])
    actions, rules = view.kinds.policy.actions, view.blockers
    needs = rules if wanted.name == "blocked" else [need for need, one in view.questions.items() if one.open]
    rows = [
        Row(
            actions[need.kind].target if need.kind in actions else None,
            need.target,
            f"{need.kind}, by {_blocker_of(view, need)}" if need in rules else need.kind,
        )
        for need in wanted.part_of(list(needs))
    ]
    return Listing(len(needs), rows)


def _blocker_of(view: GateView, need: Need) -> str:
    """Names the rule that blocks a need or, for a veto, whose that is."""
    rule, action = view.blockers[need], view.kinds.policy.actions.get(need.kind)
    placed = view.memory.controls.placed_on(action.target, need.target, need.kind) if action else ()
    if rule != "operator" or not placed:
        return rule
    return f"{placed[0].hold.author}'s {'veto' if placed[0].hold.is_veto else 'hold'}"


def with_standings(view: GateView, hosts: Listing) -> Listing:
    """Says of each of a rack's hosts whether it is failing, what is in force on it, and who holds it."""
    holds = view.memory.controls.all_holds
    return Listing(hosts.total, [_with_state(view, row, holds) for row in hosts.rows])


def _with_state(view: GateView, row: Row, holds: list[Hold]) -> Row:
    of = row.of or "host"
    status, state = view.incidents.status_of(key := target_key(of, row.target)), view.standings[key]
    notes = [f"{kind} is in force" for kind, effect in state.active_effects() if not effect.shadow]
    if (act := state.unfinished) and act.approve_by is None:
        notes.append(f"{act.kind} is under way")
    notes += status.notes
    notes += [
        f"held by {hold.author}" for hold in holds if covers(view, hold, of, row.target, row.labels or {})
    ]
    return Row(row.of, row.target, ", ".join(dict.fromkeys(notes)), status.word)
