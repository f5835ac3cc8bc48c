"""People's holds: placing one, releasing it and letting it expire.

Each change makes the needs and unfinished actions that it covers due, and `rules.py` does the rest. So it
costs in proportion to those, however many healthy targets a selector matches.
"""

import heapq
import math
from collections.abc import Iterable
from typing import get_args

from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.arbiter.targets import Targets
from galewatch.gate.messages import InventorySummaryChange
from galewatch.gate.records import Hold
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls, Placed, is_repeat
from galewatch.gate.state.coverage import Coverage, Labels
from galewatch.gate.state.memory import OrderAnswer
from galewatch.policy.items import HOST
from galewatch.policy.schema import Target
from galewatch.policy.world import target_key

SELECTORS_MAX = 4000
"""Every gateway is sent all holds after each order, and `matchers.compiled` keeps only a few more."""


class Holds:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        clock: Clock,
        controls: Controls,
        targets: Targets,
        cases: Cases,
    ) -> None:
        self._inventory_summary, self._clock, self._controls = inventory_summary, clock, controls
        self._targets, self._cases = targets, cases
        self.coverage = Coverage(controls, self._labels_of)
        self._on_instances = {kind for kind, its in inventory_summary.sources.items() if HOST in its.values()}
        self._list_expiries()

    def obey(self, order: Hold) -> OrderAnswer:
        if order.is_guess:
            order = replace(order, of=self._type_of(order.target), is_guess=False)
        if order.held:
            self._check(order)
        elif not self._controls.released_by(order):
            raise InvalidInput(self._why_none_is_lifted(order))
        if order.expires_s:
            order = replace(order, expires=self._clock.time + order.expires_s)
        cut_short = self._cut_short_by(order)
        if cut_short or not order.held:
            self._controls.check_prefix(order, self._clock)
        if order.held:
            self.place(
                Placed(replace(order, prefix=None, saw="generation"), self._clock.position, self._clock.time)
            )
        else:
            self._controls.release(order, self._clock.position)
            self.coverage.follow(order)
        self._stir([order])
        return OrderAnswer(of=order.of, expires=order.expires, cut_short=cut_short)

    def _cut_short_by(self, order: Hold) -> Hold | None:
        """Finds the author's longer hold that this one would replace, which is to lift the rest of it."""
        for old in (placed.hold for placed in self._controls.holds.get(order.name, ())):
            if is_repeat(old, order) and (order.expires or math.inf) < (old.expires or math.inf):
                return old
        return None

    def _why_none_is_lifted(self, order: Hold) -> str:
        what = order.subject if order.select else f"{order.of} {order.target!r}"
        cause = f"there is no hold on {f'{order.kind} for ' if order.kind else ''}{what}"
        if others := sorted({one.hold.author for one in self._controls.holds.get(order.name, ())}):
            whose = f"by {order.placed_by or order.author}, only by {', '.join(others)}"
            return f"{cause} {whose}. To lift another's, name them with --placed-by (`placed_by`)"
        return cause

    def place(self, placed: Placed) -> None:
        self._controls.place(placed)
        self.coverage.follow(order := placed.hold)
        if order.expires:
            heapq.heappush(self._expiries, (order.expires, order.name))
            if len(self._expiries) > 2 * max(len(self._controls.holds), self._listed):
                self._list_expiries()

    def expire(self) -> bool:
        """Releases the holds whose time has come. Returns whether there were any."""
        controls, ended = self._controls, []
        while self._expiries and self._expiries[0][0] <= self._clock.time:
            expires, name = heapq.heappop(self._expiries)
            if due := [one for one in controls.holds.get(name, ()) if one.hold.expires == expires]:
                controls.lift(name, due, self._clock.position)
                self.coverage.follow(due[0].hold)
                ended.append(due[0].hold)
        if ended:
            self._stir(ended)
        return bool(ended)

    def put_off(self, step_s: float) -> bool:
        """Moves each expiry along with clocks that have stepped. Returns whether there may be any."""
        for name, its in self._controls.holds.items():
            self._controls.holds[name] = tuple(
                replace(one, hold=replace(one.hold, expires=at + step_s)) if (at := one.hold.expires) else one
                for one in its
            )
        self._list_expiries()
        return bool(self._expiries)

    def follow(self, change: InventorySummaryChange) -> None:
        """A patch makes its own targets due. A host's new labels also bear on the instances there."""
        if self.coverage.has_selectors("host") and any(of == "host" for of, _, _ in change.details):
            self._stir_instances()

    def _list_expiries(self) -> None:
        """A heap. The entry of a hold that is released or replaced stays in it, and is ignored."""
        self._expiries = sorted((one.expires, one.name) for one in self._controls.all_holds if one.expires)
        self._listed = len(self._expiries)

    def _labels_of(self, of: Target, target: str) -> Labels | None:
        return (
            self._inventory_summary.fleet.labels_of(of, target)
            if target in self._inventory_summary.targets[of]
            else None
        )

    def _check(self, order: Hold) -> None:
        if not order.select:
            if order.target not in self._inventory_summary.targets[order.of]:
                raise InvalidInput(f"the inventory has no {order.of} {order.target!r}")
        elif order.name not in self._controls.holds and self.coverage.selector_count >= SELECTORS_MAX:
            raise InvalidInput(f"{SELECTORS_MAX} selectors are held, which is the limit: release one first")
        if order.kind is not None:
            self._inventory_summary.check_kind(order.kind)
            if (of := self._inventory_summary.policy.actions[order.kind].target) != order.of:
                held = f"`of` is {order.of}" if order.select else f"{order.target} is a {order.of}"
                raise InvalidInput(f"{order.kind} is taken on a {of}, and {held}")

    def _type_of(self, target: str) -> Target:
        """A hold outlasts its target's place in the inventory, so it counts here too."""
        on_hold = self._controls.types_on_hold(target, self._inventory_summary.policy.actions)
        types = [
            of for of in get_args(Target) if of in on_hold or target in self._inventory_summary.targets[of]
        ]
        if not types:
            raise InvalidInput(f"target: the inventory has no host, tenant or service {target!r}")
        if len(types) > 1:
            raise InvalidInput(f"of: {target!r} names a {' and a '.join(types)}, so say which")
        found: Target = types[0]
        return found

    def _stir(self, holds: list[Hold]) -> None:
        self._targets.changed.update(target_key(one.of, one.target) for one in holds if not one.select)
        if selectors := [one for one in holds if one.select]:
            self._stir_matching(selectors)
        if any(one.of == "host" and one.kind is None for one in holds):
            self._stir_instances()

    def _stir_matching(self, holds: Iterable[Hold]) -> None:
        whole = [replace(one, kind=None, held=True) for one in holds]
        these = Coverage(Controls(holds={one.name: (Placed(one, 0, 0),) for one in whole}), self._labels_of)
        sorts = {
            kind: of for of in {one.of for one in whole} for kind in self._inventory_summary.kinds_on[of]
        }
        busy = {(sorts[kind], target) for kind, target in self._cases.by_need if kind in sorts}
        busy.update((act.of, act.target) for act in self._targets.live.values() if act.kind in sorts)
        self._targets.changed.update(target_key(*one) for one in busy if these.hold_on(*one))

    def _stir_instances(self) -> None:
        """A hold on a host also covers the instances on it."""
        if kinds := self._on_instances:
            self._cases.due.update(need for need in self._cases.by_need if need.kind in kinds)
            self._targets.changed.update(act.key for act in self._targets.live.values() if act.kind in kinds)
