"""Incidents as people see them: how many of their hosts are failing, and what has become of those.

A host's state is worked out once for each change of it, and only when somebody asks. So the history pays for
nothing but noting which members have changed, and for nothing at all while no incident is remembered.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import msgspec

from galewatch.gate.decider.target_state import UNTOUCHED, TargetState
from galewatch.gate.records import Hold
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.incident_views import IncidentsWanted, IncidentTotals, IncidentView, Scope
from galewatch.gate.state.incidents import IncidentState, Member
from galewatch.gate.state.page_keys import Source
from galewatch.gate.state.pages import PageState
from galewatch.gate.state.scopes import scope_in_words
from galewatch.policy.schema import Target
from galewatch.policy.world import Need, Needs, split_key, target_key

_MEMBERS, _FAILURES = "memory.incidents.members", "memory.incidents.failures"
_TARGETS, _SOURCES = "arbiter.targets", "memory.pages.sources"

Rows = Mapping[str, Mapping[Any, Any]]


class TargetStatus(NamedTuple):
    """Each field lists kinds of action, except `blocked`, which lists rules."""

    failing: tuple[str, ...] = ()
    acted: tuple[str, ...] = ()
    awaiting: tuple[str, ...] = ()
    halted: tuple[str, ...] = ()
    blocked: tuple[str, ...] = ()

    @property
    def word(self) -> str:
        """Says in a word what matters most about the target."""
        if self.awaiting or self.halted:
            return "awaits approval" if self.awaiting else "halted"
        return "blocked" if self.blocked else "failing" if self.failing else ""

    @property
    def notes(self) -> list[str]:
        return [
            *(f"{kind} awaits approval" for kind in self.awaiting),
            *(f"{kind} failed or did not help" for kind in self.halted),
            *(f"blocked by {rule}" for rule in self.blocked),
        ]


def _part_held_by(hold: Hold) -> str:
    """Empty if it covers the whole incident."""
    among = None if hold.scope is None else f"among {scope_in_words(hold.scope)}"
    return " ".join(filter(None, (hold.kind and f"for {hold.kind}", among)))


class IncidentIndex:
    def __init__(
        self,
        state: IncidentState,
        pages: PageState,
        targets: Mapping[str, TargetState],
        blockers: Mapping[Need, str],
        kinds: Needs,
    ) -> None:
        """It reads all of these as they change, and must be told which rows do."""
        self._state, self._pages, self._targets, self._blockers = state, pages, targets, blockers
        self._actions = kinds.policy.actions
        self.keys = defaultdict[int, dict[str, None]](dict)
        """All that have joined each incident, in the order in which they did."""
        self._latest: dict[str, int] = {}
        """The incident of each member that has not left."""
        self._counted: dict[str, tuple[int, list[tuple[str, str]]]] = {}
        self._counts = defaultdict[int, Counter[tuple[str, str]]](Counter)
        """By incident. Each count is named by a field of `TargetStatus`, and a kind or rule or nothing."""
        self._stale: set[str] = set()
        self._follow_members((), state.members)

    def follow(self, removed: Rows, put: Rows) -> None:
        """Takes one step's changed rows, by path."""
        if _MEMBERS in put or _MEMBERS in removed:
            self._follow_members(removed.get(_MEMBERS, ()), put.get(_MEMBERS, ()))
        for rows in (removed, put) if self._latest else ():
            self._stale.update(filter(self._latest.__contains__, rows.get(_TARGETS, ())))
            self.follow_hosts(need.target for need in rows.get(_FAILURES, ()))
            self.follow_hosts(source.target for source in rows.get(_SOURCES, ()))

    def follow_hosts(self, names: Iterable[str]) -> None:
        if self._latest:
            self._stale.update(filter(self._latest.__contains__, map("host:".__add__, names)))

    def _follow_members(self, removed: Iterable[Member], put: Iterable[Member]) -> None:
        for member in removed:
            self.keys.pop(member.incident, None)
            self._leave(member)
        for member in put:
            self.keys[member.incident][member.key] = None
            if self._state.members[member].has_left:
                self._leave(member)
            else:
                self._latest[member.key] = member.incident
                self._stale.add(member.key)

    def _leave(self, member: Member) -> None:
        if self._latest.get(member.key) == member.incident:
            del self._latest[member.key]
            self._stale.add(member.key)

    @property
    def stale_count(self) -> int:
        return len(self._stale)

    def refresh(self, targets_max: int = sys.maxsize) -> None:
        """Counts changed members again. The counts are true only once none is left."""
        for _ in range(min(targets_max, len(self._stale))):
            if earlier := self._counted.pop(key := self._stale.pop(), None):
                counts = self._counts[earlier[0]]
                for name in earlier[1]:
                    counts[name] -= 1
                if not counts["members", ""]:
                    del self._counts[earlier[0]]
            if incident := self._latest.get(key):
                names, counts = self._counts_for(key), self._counts[incident]
                self._counted[key] = incident, names
                for name in names:
                    counts[name] += 1

    def _counts_for(self, key: str) -> list[tuple[str, str]]:
        if not key.startswith("host:"):
            return [("members", ""), ("services", "")]
        names = [("members", "")]
        for field, values in zip(TargetStatus._fields, self.status_of(key), strict=True):
            if values:
                names += [(field, value) for value in ("", *values)]
        return names

    def status_of(self, key: str) -> TargetStatus:
        (of, target), state = split_key(key), self._targets.get(key, UNTOUCHED)
        failures, blockers, act = self._state.failures, self._blockers, state.unfinished
        failing = [
            need
            for kind, action in self._actions.items()
            if action.target == of and (need := Need(kind, target)) in failures
        ]
        acted = {kind for kind, effect in state.active_effects() if not effect.shadow}
        if act and act.state != "pending" and not act.undoes:
            acted.add(act.kind)
        halted = {kind for kind, effect in state.active_effects() if effect.half_done and not act}
        for given in self._pages.given.get(Source("target", of, target), ()):
            if given.request.key.topic == "no better":
                halted.add(given.request.key.kind)
        return TargetStatus(
            tuple([need.kind for need in failing]),
            tuple(acted),
            (act.kind,) if act and act.approve_by is not None else (),
            tuple(sorted(halted)),
            tuple(sorted({blockers[need] for need in failing if need in blockers})),
        )

    def incidents_of(self, of: Target, target: str) -> list[int]:
        """Lists the incidents that a target has ever joined."""
        key = target_key(of, target)
        return [incident for incident, keys in self.keys.items() if key in keys]

    def show(self, wanted: IncidentsWanted, controls: Controls, position: int) -> list[IncidentView]:
        """Open incidents come first, those with the most failing hosts before the rest. Then come the closed
        ones, the newest first."""
        self.refresh()
        by_id, held = self._state.by_id, defaultdict[int | None, list[Hold]](list)
        for hold in controls.all_holds:
            held[hold.incident].append(hold)
        if wanted.id is not None:
            if wanted.id not in by_id:
                return []
            view = self._view(wanted.id, held[wanted.id], position)
            members = (key.partition(":")[2] for key in self.keys.get(wanted.id, ()))
            return [msgspec.structs.replace(view, members=sorted(members)) if wanted.with_members else view]

        def rank(id_: int) -> tuple[bool, int, int]:
            is_open = by_id[id_].closed is None
            return not is_open, -self._counts_of(id_)["failing", ""] * is_open, id_ if is_open else -id_

        ids = (id_ for id_, incident in by_id.items() if wanted.rack in (None, incident.rack))
        return [self._view(id_, held[id_], position) for id_ in sorted(ids, key=rank)[: wanted.limit]]

    def _counts_of(self, incident: int) -> Counter[tuple[str, str]]:
        return self._counts.get(incident) or Counter()

    def _view(self, id_: int, holds: list[Hold], position: int) -> IncidentView:
        incident, counts = self._state.by_id[id_], self._counts_of(id_)
        by_field = defaultdict[str, dict[str, int]](dict)
        for (field, name), count in sorted(counts.items()):
            if name and count:
                by_field[field][name] = count
        return IncidentView(
            id=id_,
            state="open" if incident.closed is None else "closed",
            scope=Scope(incident.rack),
            failing=counts["failing", ""],
            of=incident.rack_size,
            acted=counts["acted", ""],
            awaiting_approval=counts["awaiting", ""],
            blocked=by_field["blocked"],
            acted_by_kind=by_field["acted"],
            awaiting_by_kind=by_field["awaiting"],
            halted_by_kind=by_field["halted"],
            services=counts["services", ""],
            held="" in (parts := set(map(_part_held_by, holds))),
            held_in_part=sorted(parts - {""}),
            opened=incident.opened,
            closed=incident.closed,
            prefix=position,
        )

    def totals(self) -> IncidentTotals:
        self.refresh()
        open_ids = [id_ for id_, incident in self._state.by_id.items() if incident.closed is None]
        counts = Counter[tuple[str, str]]()
        for id_ in open_ids:
            counts.update(self._counts_of(id_))
        blocked = {
            name: count
            for (field, name), count in sorted(counts.items())
            if field == "blocked" and name and count
        }
        return IncidentTotals(
            len(open_ids),
            len(self._state.by_id),
            counts["failing", ""],
            counts["acted", ""],
            counts["awaiting", ""],
            blocked,
        )
