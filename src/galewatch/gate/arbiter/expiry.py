"""The parts of a target's state that end with time: its places in budgets' windows, and its departures.

They are stored, and only a review changes them. Were they worked out from the clock, a gate that is restored
between a window's end and the next review would count otherwise than one that never stopped.
"""

from msgspec.structs import replace

from galewatch.gate.arbiter.targets import Departure, Targets, TargetState, Window
from galewatch.gate.clock import Clock
from galewatch.gate.pages import Cause
from galewatch.gate.timers import NEVER
from galewatch.policy.schema import Budget
from galewatch.policy.world import World, split_key

BUDGET_KEPT_S = 3600.0
"""After a host has left. Otherwise an autoscaler that deletes drained hosts would refund each drain."""
RETURN_PAGED_S = 3600.0
RETURN_AWAITED_S = 30 * 86_400.0


class Expiry:
    def __init__(self, world: World, clock: Clock, targets: Targets) -> None:
        self._world, self._clock, self._targets = world, clock, targets
        self._windows = [
            (name, rule.action, rule.within_s)
            for name, rule in world.rules.items()
            if isinstance(rule, Budget) and rule.within_s
        ]

    def review(self, key: str) -> tuple[list[Cause], float]:
        """Returns what a person should hear of the target, and when to look again."""
        state, (of, target), lefts_s = self._targets[key], split_key(key), list[float]()
        windows = self._open_windows(state, lefts_s)
        is_back = target in self._world.targets[of]
        departures = tuple(filter(None, (self._age(one, is_back, lefts_s) for one in state.departures)))
        if (windows, departures) != (state.windows, state.departures):
            self._targets.states[key] = replace(state, windows=windows, departures=departures)
        causes = [_return_of(target, one) for one in departures if one.returned and one.needs_undoing]
        return causes, self._clock.time + min(lefts_s, default=NEVER)

    def _open_windows(self, state: TargetState, lefts_s: list[float]) -> tuple[Window, ...]:
        windows: dict[Window, None] = {}
        for name, kind, within_s in self._windows:
            for past in state.past:
                if past.kind == kind and (left_s := self._clock.left_s(past.committed, within_s)) >= 0:
                    windows[Window(name, past.shadow)] = None
                    lefts_s.append(left_s)
        return tuple(windows)

    def _age(self, departure: Departure, is_back: bool, lefts_s: list[float]) -> Departure | None:
        """None once nothing more can come of it."""
        clock = self._clock
        returned = (departure.returned or clock.now) if is_back else None
        budget_s = clock.left_s(departure.left, BUDGET_KEPT_S) if departure.holds_budget else -1
        if not departure.needs_undoing:
            page_s = -1.0
        elif returned:
            page_s = clock.left_s(returned, RETURN_PAGED_S)
        else:
            page_s = clock.left_s(departure.left, RETURN_AWAITED_S)
        if max(budget_s, page_s) < 0:
            return None
        lefts_s += [left_s for left_s in (budget_s, page_s) if left_s >= 0]
        return replace(departure, returned=returned, holds_budget=budget_s >= 0)


def _return_of(target: str, departure: Departure) -> Cause:
    summary = (
        f"{target} left the inventory under {departure.kind} and is back. The agent will not undo that:"
        " see to it yourself, and resolve the action"
    )
    return Cause(f"returned {departure.kind}", summary, {"action": departure.action, "target": target})
