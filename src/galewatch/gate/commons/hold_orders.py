"""Judges people's orders to place or release a hold. It runs in the commons, which has every hold."""

import math
from typing import get_args

from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.gate.commons.scope_check import out_of_scope
from galewatch.gate.records import Hold
from galewatch.gate.rulebook.hold_table import HoldTable
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls, is_repeat
from galewatch.gate.state.memory import OrderAnswer
from galewatch.policy.schema import Target
from galewatch.policy.sites.stand_ins import is_stand_in

SELECTORS_MAX = 4000
"""Every gateway is sent all holds after each order, and `matchers.compiled` keeps only a few more."""


class HoldOrders:
    def __init__(self, summary: InventorySummary, clock: Clock, controls: Controls, table: HoldTable) -> None:
        self._summary, self._clock, self._controls, self._table = summary, clock, controls, table

    def obey(self, order: Hold) -> tuple[Hold, OrderAnswer]:
        """Returns the order with its type of target and its expiry filled in, and the answer to it."""
        if order.is_guess:
            order = replace(order, of=self._type_of(order.target), is_guess=False)
        if order.held:
            self._check(order)
        elif not self._controls.released_by(order):
            if order.scope is not None and order.name in self._controls.holds:
                raise out_of_scope(order, "it can lift no hold or veto but its own")
            raise InvalidInput(self._why_none_is_lifted(order))
        if order.expires_s:
            order = replace(order, expires=self._clock.time + order.expires_s)
        cut_short = self._cut_short_by(order)
        if cut_short or not order.held:
            self._controls.check_prefix(order, self._clock)
        self._table.obey(order)
        return order, OrderAnswer(of=order.of, expires=order.expires, cut_short=cut_short)

    def _cut_short_by(self, order: Hold) -> Hold | None:
        """Finds the author's longer hold that this one would replace, which is to lift the rest of it."""
        for old in (placed.hold for placed in self._controls.holds.get(order.name, ())):
            if is_repeat(old, order) and (order.expires or math.inf) < (old.expires or math.inf):
                return old
        return None

    def _why_none_is_lifted(self, order: Hold) -> str:
        what = order.subject if order.is_of_many else f"{order.of} {order.target!r}"
        cause = f"there is no hold on {f'{order.kind} for ' if order.kind else ''}{what}"
        if others := sorted({placed.hold.author for placed in self._controls.holds.get(order.name, ())}):
            whose = f"by {order.placed_by or order.author}, only by {', '.join(others)}"
            return f"{cause} {whose}. To lift another's, name them with --placed-by (`placed_by`)"
        return cause

    def _check(self, order: Hold) -> None:
        if not order.is_of_many:
            is_hidden = order.of == "tenant" and is_stand_in(order.target)
            if is_hidden or order.target not in self._summary.targets[order.of]:
                raise InvalidInput(f"the inventory has no {order.of} {order.target!r}")
        elif (
            order.select
            and order.name not in self._controls.holds
            and self._table.coverage.selector_count >= SELECTORS_MAX
        ):
            raise InvalidInput(f"{SELECTORS_MAX} selectors are held, which is the limit: release one first")
        if order.kind is not None:
            self._summary.check_kind(order.kind)
            if (of := self._summary.policy.actions[order.kind].target) != order.of and not order.incident:
                held = f"`of` is {order.of}" if order.select else f"{order.target} is a {order.of}"
                raise InvalidInput(f"{order.kind} is taken on a {of}, and {held}")

    def _type_of(self, target: str) -> Target:
        """Works out what a bare name means. A hold outlasts its target, so a name that is held counts too."""
        on_hold = self._controls.types_on_hold(target, self._summary.policy.actions)
        types = [of for of in get_args(Target) if of in on_hold or target in self._summary.targets[of]]
        if not types:
            raise InvalidInput(f"target: the inventory has no host, tenant or service {target!r}")
        if len(types) > 1:
            raise InvalidInput(f"of: {target!r} names a {' and a '.join(types)}, so say which")
        found: Target = types[0]
        return found
