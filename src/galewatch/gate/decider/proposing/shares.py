"""Works out what one target counts for in the commons, from that target's state alone.

A share never depends on the clock, so no count is stored, and a restored gate has the same counts. Each count
is kept twice, with shadows and without, because a real action never waits for a pretended one.
"""

from array import array
from collections import Counter
from collections.abc import Callable, Iterator
from functools import lru_cache

from galewatch.gate.decider.target_state import FormerPool, TargetState, deed_of
from galewatch.gate.exchange import Ask, Share
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.rulebook.rule_tables import RuleTables
from galewatch.gate.state.clock import Clock
from galewatch.native.commons import NONE
from galewatch.native.fleet_columns import SORTS
from galewatch.policy.caps import place_in
from galewatch.policy.items import Item
from galewatch.policy.pools import pool_label
from galewatch.policy.schema import Budget, Target

NO_SHARE = Share()

_Held = tuple[str, Item, bool]
"""An action's kind and item, and whether it is a shadow."""
_Place = tuple[str, int, bool]
"""A budget, a number that tells apart one target's places there, and whether only shadows hold the place."""


def _held_actions(state: TargetState) -> tuple[_Held, ...]:
    """Lists the actions that are in force or unfinished on a target."""
    held: tuple[_Held, ...] = ()
    for name, effect in state.in_force.items():
        held += ((effect.kind(name), effect.item, effect.shadow),)
    # If its subject has left, the call still runs under this name, and counts as a departure.
    if (action := state.unfinished) and not state.has_left:
        held += ((action.kind, action.item, False),)
    return held


def _timed_places(state: TargetState) -> tuple[_Place, ...]:
    """Lists the places in timed budgets that count wherever the target is now."""
    return tuple(
        [(window.rule, window.repeat, window.shadow) for window in state.windows if window.pool is None]
    )


class Shares:
    def __init__(
        self, summary: InventorySummary, tables: RuleTables, clock: Clock, site_of: Callable[[str], str]
    ) -> None:
        self._summary, self._tables, self._clock, self._site_of = summary, tables, clock, site_of
        self._policy, self._fleet = summary.policy, summary.fleet
        self._pack = lru_cache(1024)(self._pack_afresh)
        """Most targets under an action have one of a few shares."""

    def of_target(self, of: Target, target: str, state: TargetState) -> Share:
        slot = self._fleet.slot_of(of, target)
        places = _timed_places(state)
        pinned: tuple[tuple[str, str, bool], ...] = ()
        if state.departures or len(places) < len(state.windows):
            returned, pinned = self._pinned_places(of, None if slot is None else target, state)
            places += returned
        action = state.unfinished
        awaited = (action.id, action.kind) if action and action.kind in self._tables.waits_counting else None
        if slot is None and awaited:
            site, waits = self._site_of(target), self._tables.waits_counting[awaited[1]]
            pinned += tuple((name, site, with_shadows) for name in waits for with_shadows in (False, True))
        if slot is not None:
            for former in self.lasting_former_pools(of, state) if state.former_pools else ():
                if former.pool != self._fleet.label(of, target, former.label):
                    pinned += ((former.rule, former.pool, False),) * former.real
                    pinned += ((former.rule, former.pool, True),) * former.with_shadows
            if row := self._pack(of, action.kind if action else "", _held_actions(state), places):
                return Share(slot, row, pinned, awaited)
        return Share(pinned=pinned, awaited=awaited) if pinned else NO_SHARE

    def _pack_afresh(
        self, of: Target, unfinished: str, held: tuple[_Held, ...], more: tuple[_Place, ...]
    ) -> bytes:
        """Returns a share's row from its unfinished kind on, or nothing if the target counts for nothing."""
        tables, counts = self._tables, self._count_places(of, held, more)
        counts |= dict.fromkeys(tables.waits_counting.get(unfinished, ()), (1, 1))
        out = [is_shadow for kind, _, is_shadow in held if kind in self._summary.taking_out]
        rival = tables.rival_numbers.get(unfinished, NONE)
        if not (counts or out or rival != NONE):
            return b""
        row = [rival, False in out, bool(out), len(counts)]
        for name, (real, with_shadows) in counts.items():
            row += tables.budget_numbers[name], real, with_shadows
        return array("i", row).tobytes()

    def _count_places(
        self, of: Target, held: tuple[_Held, ...], more: tuple[_Place, ...]
    ) -> dict[str, tuple[int, int]]:
        # Until its review after a new policy, a target may name a budget that is not for it.
        sorts = self._tables.budget_sorts
        places = {place for place in (*self._numbered_places(held), *more) if sorts.get(place[0]) == of}
        real = Counter(name for name, _, is_shadow in places if not is_shadow)
        with_shadows = Counter(name for name, _ in {place[:2] for place in places})
        return {name: (real[name], with_shadows[name]) for name in sorted(with_shadows)}

    def place_counts(self, of: Target, state: TargetState) -> dict[str, tuple[int, int]]:
        """Returns how many places move with the target in each budget, without shadows and with them."""
        return self._count_places(of, _held_actions(state), _timed_places(state))

    def lasting_former_pools(self, of: Target, state: TargetState) -> Iterator[FormerPool]:
        """Yields the former pools in which the target still counts, each with the places that it has left."""
        counts = self.place_counts(of, state)
        for former in state.former_pools:
            if former.rule in counts and former.label == pool_label(self._tables.budgets[former.rule]):
                real, with_shadows = counts[former.rule]
                yield former._replace(
                    real=min(real, former.real), with_shadows=min(with_shadows, former.with_shadows)
                )

    def _numbered_places(self, held: tuple[_Held, ...]) -> list[_Place]:
        """The real places are numbered first, so that each count has a place numbered 0."""
        return [
            (name, number, is_shadow)
            for name, places in self._places_held(held).items()
            for number, is_shadow in enumerate(sorted(places.values()))
        ]

    def _places_held(self, held: tuple[_Held, ...]) -> dict[str, dict[Item, bool]]:
        """Gives these actions' places in each untimed budget, and whether only shadows hold each."""
        by_budget: dict[str, dict[Item, bool]] = {}
        for kind, item, is_shadow in held:
            for name in self._tables.budgets_in_force.get(kind, ()):
                places = by_budget.setdefault(name, {})
                place = place_in(self._tables.budgets[name], kind, item, self._policy)
                places[place] = is_shadow and places.get(place, True)
        return by_budget

    def _pinned_places(
        self, of: Target, target: str | None, state: TargetState
    ) -> tuple[tuple[_Place, ...], tuple[tuple[str, str, bool], ...]]:
        """Returns the places that outlast a departure: those in the pools where the target is now, and the
        others. `target` is None while it is away."""
        budgets, sorts = self._tables.budgets, self._tables.budget_sorts
        kept = {
            (window.rule, "" if budgets[window.rule].per == "fleet" else window.pool, window.repeat)
            for window in state.windows
            if window.pool is not None and sorts.get(window.rule) == of
        }
        for departure in state.departures:
            names = *self._tables.budgets_in_force.get(departure.kind, ()), *departure.budgets
            for name in names if departure.holds_budget else ():
                if sorts.get(name) == of and budgets[name].per != "rack" and not budgets[name].within_s:
                    kept.add((name, dict(departure.pools).get(pool_label(budgets[name]), ""), 0))
        returned: list[_Place] = []
        pinned: list[tuple[str, str, bool]] = []
        for name, pool, repeat in sorted(kept):
            if target is not None and pool == self._fleet.label(of, target, pool_label(budgets[name])):
                returned.append((name, repeat, False))
            else:
                pinned += (name, pool, False), (name, pool, True)
        return tuple(returned), tuple(pinned)

    def needs_another_place(self, name: str, rule: Budget, ask: Ask, state: TargetState) -> bool:
        """Tells whether the target has a place in the budget already, which this action cannot share."""
        if rule.within_s:
            return self.counted_for_s(rule, ask, state) is not None
        if ask.params is None or not state.in_force:
            return False
        places = self._places_held(_held_actions(state)).get(name, {})
        counted = [place for place, is_shadow in places.items() if ask.is_shadow or not is_shadow]
        return bool(counted) and place_in(rule, ask.need.kind, ask.item, self._policy) not in counted

    def counted_for_s(self, rule: Budget, ask: Ask, state: TargetState) -> float | None:
        """Returns for how long a timed budget still counts an earlier action of this kind on the target."""
        if not rule.within_s or ask.params is None or not (state.past or state.spent):
            return None
        kind = ask.need.kind
        earlier = [(deed, past) for deed, past in state.deeds(self._policy) if deed and past.kind == kind]
        alike = [past for deed, past in earlier if deed == deed_of(kind, ask.params)]
        if ask.by_person and alike and alike[-1].failure:
            return None  # It takes over that one's place. The agent's retries do not, or they would not end.
        dates = [past.dated for _, past in earlier]
        dates += [spent.dated for spent in state.spent if spent.deed and spent.kind == kind]
        return left_s if dates and (left_s := self._clock.left_s(max(dates), rule.within_s)) >= 0 else None


def share_row(of: Target, slot: int, row: bytes) -> bytes:
    """Returns the whole row of a share. An empty `row` takes the target out of the counts."""
    return array("i", (SORTS.index(of), slot)).tobytes() + (row or _EMPTY_ROW)


_EMPTY_ROW = array("i", (NONE, 0, 0, 0)).tobytes()
