"""The parts of a target's state that end with time: its places in budgets' windows, and its departures.

They are stored, and only a review changes them. Were they worked out from the clock, a gate that is restored
between a window's end and the next review would count otherwise than one that never stopped.
"""

from collections.abc import Container
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.target_state import BudgetWindow, Departure, Spent, TargetState
from galewatch.gate.state.clock import Moment
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.timers import NEVER
from galewatch.policy.pools import pool_label
from galewatch.policy.schema import Budget, Target, bears_on, counted_kinds
from galewatch.policy.world import split_key

BUDGET_KEPT_S = 3600.0
"""After a host has left. Otherwise an autoscaler that deletes drained hosts would refund each drain."""
RETURN_AWAITED_S = 30 * 86_400.0


class _Timed(NamedTuple):
    """A budget that counts by time."""

    name: str
    of: Target
    kinds: set[str]
    within_s: float
    label: str


class Expiry(Component):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        actions, rules = self._actions, self._summary.rules
        self._timed = [
            _Timed(
                name,
                actions[rule.action].target,
                counted_kinds(rule, rules.values()),
                rule.within_s,
                pool_label(rule),
            )
            for name, rule in rules.items()
            if isinstance(rule, Budget) and rule.within_s
        ]
        self._timed_sorts = {timed.of for timed in self._timed}

    def review(self, key: str) -> tuple[list[PageRequest], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state, (of, target) = self._targets[key], split_key(key)
        if not (of in self._timed_sorts or state.windows or state.spent or state.departures):
            return [], NEVER
        lefts_s: list[float] = []
        windows, spent = self._open_windows(of, state, lefts_s)
        departures, causes = state.departures, []
        if departures:
            is_back = target in self._summary.targets[of]
            departures = tuple(
                [aged for departure in departures if (aged := self._age(departure, is_back, lefts_s))]
            )
            causes = [
                _return_of(target, departure)
                for departure in departures
                if departure.returned and departure.needs_undoing
            ]
        if (windows, spent, departures) != (state.windows, state.spent, state.departures):
            self._targets.states[key] = replace(state, windows=windows, spent=spent, departures=departures)
        return causes, self._clock.time + min(lefts_s) if lefts_s else NEVER

    def spent(self, key: str, rack: str | None, kinds: Container[str]) -> tuple[Spent, ...]:
        """What a target is to go on taking of the timed budgets, once its past of these kinds is lost."""
        state, of = self._targets[key], split_key(key)[0]
        earlier = (replace(place, rack=rack) if place.rack is None else place for place in state.spent)
        later = (
            Spent(timed.name, past.kind, past.dated, rack, past.finished is None, deed)
            for timed in self._timed
            for deed, past in state.deeds(self._summary.policy)
            if timed.of == of and past.kind in timed.kinds and past.kind in kinds and not past.shadow
        )
        return tuple(dict.fromkeys([*earlier, *later]))

    def departures(self, key: str, dropped: Container[str]) -> tuple[Departure, ...]:
        """Each names its budgets if its kind is dropped, so that a new name for that frees none."""
        rules = self._summary.rules

        def named(departure: Departure) -> Departure:
            budgets = (name for name, rule in rules.items() if isinstance(rule, Budget) and not rule.within_s)
            taken = (name for name in budgets if bears_on(rules[name], departure.kind, rules.values()))
            return replace(departure, budgets=tuple(taken))

        return tuple(
            named(departure) if departure.kind in dropped else departure
            for departure in self._targets[key].departures
        )

    def _open_windows(
        self, of: Target, state: TargetState, lefts_s: list[float]
    ) -> tuple[tuple[BudgetWindow, ...], tuple[Spent, ...]]:
        """With what is spent and still counts."""
        windows: dict[BudgetWindow, None] = {}
        counting: set[Spent] = set()
        for name, counted, kinds, within_s, label in self._timed:
            if counted != of:
                continue
            places: dict[tuple[str, str, Moment], BudgetWindow] = {}
            for place in state.spent:
                is_its = place.rule == name or place.kind in kinds
                if is_its and (left_s := self._left_s(place.dated, within_s, place.is_unfinished)) >= 0:
                    places[place.kind, place.deed, place.dated] = window = BudgetWindow(
                        name, False, _pool_of(place, label)
                    )
                    windows[window] = None
                    counting.add(place)
                    lefts_s.append(left_s)
            for deed, past in state.deeds(self._summary.policy):
                left_s = self._left_s(past.dated, within_s, past.finished is None)
                if past.kind in kinds and left_s >= 0:
                    places[past.kind, deed, past.dated] = window = BudgetWindow(name, past.shadow)
                    windows[window] = None
                    lefts_s.append(left_s)
            windows |= dict.fromkeys(_repeats(places))
        return tuple(windows), tuple(filter(counting.__contains__, state.spent))

    def _left_s(self, dated: Moment, within_s: float, is_unfinished: bool) -> float:
        return NEVER if is_unfinished else self._clock.left_s(dated, within_s)

    def _age(self, departure: Departure, is_back: bool, lefts_s: list[float]) -> Departure | None:
        """None once nothing more can come of it."""
        clock = self._clock
        returned = (departure.returned or clock.now) if is_back else None
        budget_s = clock.left_s(departure.left, BUDGET_KEPT_S) if departure.holds_budget else -1
        if not departure.needs_undoing:
            page_s = -1.0
        elif returned:
            page_s = NEVER  # Until a person resolves it.
        else:
            page_s = clock.left_s(departure.left, RETURN_AWAITED_S)
        if max(budget_s, page_s) < 0:
            return None
        lefts_s += [left_s for left_s in (budget_s, page_s) if left_s >= 0]
        return replace(departure, returned=returned, holds_budget=budget_s >= 0)


def _pool_of(spent: Spent, label: str) -> str | None:
    """Returns the pool in which a place still counts, or None if its target has never left."""
    return spent.rack if spent.rack is None or label in ("", "rack") else dict(spent.pools).get(label, "")


def _repeats(places: dict[tuple[str, str, Moment], BudgetWindow]) -> list[BudgetWindow]:
    """Numbers a place for each action that ran, after the first of its kind. Each key is one action: its
    kind, its deed and its date."""
    kinds, repeats = set[str](), list[BudgetWindow]()
    for (kind, deed, _), window in places.items():
        if deed and kind in kinds:
            repeats.append(window._replace(repeat=len(repeats) + 1))
        elif deed:
            kinds.add(kind)
    return repeats


def _return_of(target: str, departure: Departure) -> PageRequest:
    summary = (
        f"{target} left the inventory under {departure.kind} and is back. The agent will not undo that:"
        " see to it yourself, and resolve the action"
    )
    return PageRequest(
        PageKey("returned", departure.kind), summary, {"action": departure.action, "target": target}
    )
