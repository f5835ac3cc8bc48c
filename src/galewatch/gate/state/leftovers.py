"""Alerts and incidents that may be open at a receiver, and that no listed page accounts for.

Alertmanager keeps an alert, and PagerDuty an incident, for each episode of a page. One is left over when its
page is raised again, or its receiver is narrowed, moved or unset. So is an incident whose page has resolved.
It stays here until an executor logs its resolve, so that no restart can lose it.

A leftover is *held*, and not yet resolved, while a resolve could hide a page that stands: two routing keys
may lead to the same incident.

PagerDuty opens an incident again for a trigger that arrives after its resolve, and the trigger's sender may
be dead by then. So an incident's resolve is repeated for an hour. That can close no other incident, since an
episode that has ended never stands again.

A machine pages for its own troubles, and logs those incidents when it can. Each becomes a leftover once the
machine no longer has it, or has left the cluster.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.actuators.receivers.setting import parse
from galewatch.gate.records import TroubleIncident
from galewatch.gate.state.clock import Clock

LEFTOVERS_MAX = 20_000
TRIED_FOR_S = 24 * 3600.0
"""An old address may be gone for good."""
REPEATS_AFTER_S = (60.0, 300.0, 900.0, 3600.0)
"""Each counts from the first resolve."""
REPEAT_GAP_S = 2.0
"""PagerDuty takes about 120 events a minute for a routing key. Repeats use a quarter of that at most."""


class Episode(NamedTuple):
    """Tells one raising of a page from every other in the cluster's history."""

    generation: int
    """A recovery gives lost numbers out again."""
    number: int


UNRECORDED = -1
"""The generation of what 0.9.0 or an earlier release raised. Receivers know that by its key alone."""


class Opened(NamedTuple):
    """One alert or incident of a page."""

    receiver: str
    place: str
    """As `place_of` gives it."""
    number: int
    generation: int = UNRECORDED

    @property
    def episode(self) -> Episode:
        return Episode(self.generation, self.number)

    @property
    def is_incident(self) -> bool:
        return self.receiver != "pager" and parse(self.place).keeps_incidents


class Leftover(msgspec.Struct, frozen=True):
    key: str
    opened: Opened
    summary: str
    time: float
    labels: dict[str, str]
    due: float | None = None
    """The steady time from which it is to be resolved. None while it is held."""
    where: tuple[str, ...] = ()
    """Its receiver's, at the time."""
    first_resolved: float | None = None
    """The steady time at which its first resolve was logged."""
    logged_in: int | None = None
    """For a trouble, the log's generation at the time. Its episode has that of the machine's folder."""

    @property
    def opened_in(self) -> int:
        return self.opened.generation if self.logged_in is None else self.logged_in


class LoggedTrouble(msgspec.Struct, frozen=True):
    incident: TroubleIncident
    generation: int


def _name_of(incident: TroubleIncident) -> str:
    return f"{incident.key}\n{incident.receiver}\n{incident.place}\n{incident.generation}/{incident.number}"


class LeftoverState(msgspec.Struct):
    by_id: dict[int, Leftover] = {}
    """One that is held or let go gets a new id, so that word of an earlier resolve cannot end it."""
    last_id: int = 0
    to_repeat: dict[int, Leftover] = {}
    """The incidents that have been resolved, and whose next resolve is not listed yet."""
    repeated_at: float = 0.0
    """The steady time at which the last of those was listed."""
    troubles: dict[str, LoggedTrouble] = {}
    """The incidents that machines have open for their own troubles."""


class Leftovers:
    def __init__(self, state: LeftoverState, clock: Clock) -> None:
        self._state, self._clock = state, clock
        self._ids = defaultdict[str, set[int]](set)
        for id_, left in state.by_id.items():
            self._ids[left.key].add(id_)

    def episodes(self) -> tuple[dict[str, list[Episode]], set[tuple[str, Episode]]]:
        """Returns each key's held incidents, and the keys and episodes of those that are being resolved."""
        held, ended = defaultdict[str, list[Episode]](list), set()
        for left in *self._state.by_id.values(), *self._state.to_repeat.values():
            if left.opened.is_incident and left.due is None:
                held[left.key].append(left.opened.episode)
            elif left.opened.is_incident:
                ended.add((left.key, left.opened.episode))
        return held, ended

    def add(self, left: Leftover) -> None:
        self._state.last_id += 1
        self._state.by_id[self._state.last_id] = left
        self._ids[left.key].add(self._state.last_id)

    def follow(self, key: str, accounted_for: set[Opened], is_held: Callable[[Leftover], bool]) -> None:
        """Call it whenever the key's page has changed, or any of its receivers."""
        for id_ in sorted(self._ids.get(key, ())):
            left = self._state.by_id[id_]
            if left.opened in accounted_for:
                self._drop([id_])
            elif (held := is_held(left)) != (left.due is None):
                self._drop([id_])
                self.add(replace(left, due=None if held else self._clock.steady))

    def note_resolved(self, ids: Iterable[int]) -> bool:
        """Drops the leftovers whose resolves were taken, and returns whether there were any."""
        resolved = self._drop(ids)
        for id_, left in resolved.items():
            # A bare key may be another cluster's too, so its resolve is never repeated.
            if left.due is None or not left.opened.is_incident or left.opened.generation == UNRECORDED:
                continue
            first = self._clock.steady if left.first_resolved is None else left.first_resolved
            if later := [first + after_s for after_s in REPEATS_AFTER_S if first + after_s > left.due]:
                self._state.to_repeat[id_] = replace(left, due=later[0], first_resolved=first)
        return bool(resolved)

    def note_troubles(
        self, opened: Iterable[TroubleIncident], ended: Iterable[TroubleIncident], generation: int
    ) -> None:
        for incident in opened:
            self._state.troubles.setdefault(_name_of(incident), LoggedTrouble(incident, generation))
        for incident in ended:
            if logged := self._state.troubles.pop(_name_of(incident), None):
                at = Opened(incident.receiver, incident.place, incident.number, incident.generation)
                time, due = self._clock.time, self._clock.steady
                self.add(Leftover(incident.key, at, "", time, {}, due, logged_in=logged.generation))

    def forget_all(self) -> None:
        self._state.troubles.clear()
        self._drop(self._state.by_id)
        self._state.to_repeat.clear()

    def review(self) -> bool:
        """Lists the next repeat, and gives up on what is too old. Returns whether the listing changed."""
        state, oldest = self._state, self._clock.steady - TRIED_FOR_S
        for id_ in heapq.nsmallest(len(state.to_repeat) - LEFTOVERS_MAX, state.to_repeat):
            del state.to_repeat[id_]
        expired = [id_ for id_, left in state.by_id.items() if left.due is not None and left.due < oldest]
        has_dropped = bool(self._drop(expired + sorted(state.by_id)[:-LEFTOVERS_MAX]))
        return self._list_a_repeat() or has_dropped

    def _list_a_repeat(self) -> bool:
        state, now = self._state, self._clock.steady
        if not state.to_repeat or now < state.repeated_at + REPEAT_GAP_S:
            return False
        due, id_ = min((left.due or 0.0, id_) for id_, left in state.to_repeat.items())
        if due <= now:
            self.add(replace(state.to_repeat.pop(id_), due=now))
            state.repeated_at = now
        return due <= now

    def _drop(self, ids: Iterable[int]) -> dict[int, Leftover]:
        dropped = {id_: self._state.by_id.pop(id_) for id_ in sorted(self._state.by_id.keys() & set(ids))}
        for id_, left in dropped.items():
            self._ids[left.key].remove(id_)
            if not self._ids[left.key]:
                del self._ids[left.key]
        return dropped
