"""Refuses an order that would reach beyond its author's scope. It runs in the commons, which has all labels.

A gateway writes the token's scope into the order, and the log takes that order only while the token stands.
The labels are those at the order's own position.

Invariant: a stop aside, no order reaches a target outside its scope. An order of a type that is not named
here is refused, so a new type is closed to scoped tokens until someone has said what it reaches.
"""

from collections.abc import Iterable
from typing import get_args

from msgspec.structs import replace

from galewatch.errors import FORBIDDEN, Refusal
from galewatch.gate import records
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.scopes import scope_in_words, surely_in_scope, whole_sites_in
from galewatch.policy.schema import Target
from galewatch.policy.sites.stand_ins import is_stand_in


def check_scope(order: records.Order, summary: InventorySummary) -> None:
    """Raises a `Refusal` unless the order has no scope, or stays within it."""
    if order.scope is None:
        return
    match order:
        case records.Refused() | records.Stop():
            pass  # A resume lifts only its sender's own stop.
        case records.Hold() if order.placed_by not in (None, order.author):
            raise out_of_scope(order, "it can lift no hold or veto but its own")
        case records.Hold(held=False):
            pass  # It lifts only its sender's own, whoever has the target now.
        case records.Hold() if order.is_of_many:
            pass  # The hold keeps its scope, and covers only the targets that are within it at each moment.
        case records.Hold():
            # A bare name that fits several types of target is refused later, for being ambiguous.
            _check_target(order, get_args(Target) if order.is_guess else [order.of], order.target, summary)
        case records.IncidentOrder():
            pass  # It covers only the members that are within its scope.
        case records.Request() | records.Retry():
            summary.check_kind(order.kind)
            _check_target(order, [summary.policy.actions[order.kind].target], order.target, summary)
        case records.Approve(subject=(of, target)) | records.Resolve(subject=(of, target)):
            _check_target(order, [of], target, summary)
        case records.Approve() | records.Resolve():
            pass  # No gate had told its gateway the target. The decider that has the action asks again.
        case records.Retract():
            _check_retraction(order, summary)
        case _:
            raise out_of_scope(order, "it cannot give an order that binds the whole fleet")


def out_of_scope(order: records.Order, consequence: str) -> Refusal:
    scope = scope_in_words(order.scope or ())
    return Refusal(FORBIDDEN, f"the token {order.author!r} is limited to {scope}, so {consequence}")


def _check_target(
    order: records.Order, types: Iterable[Target], target: str, summary: InventorySummary
) -> None:
    known = [summary.fleet.labels_of(of, target) for of in types if target in summary.targets[of]]
    if not known:
        raise out_of_scope(order, f"it can give no order about {target!r}, which the inventory does not list")
    if not any(surely_in_scope(order.scope, labels) for labels in known):
        raise out_of_scope(order, f"it can give no order about {target}")


def _check_retraction(order: records.Retract, summary: InventorySummary) -> None:
    """An instance's evidence is its service's. A host alone would take in every team's instances there."""
    if (signal := summary.policy.signals.get(order.signal)) is None:
        return  # The dealer refuses it.
    owner = "service" if signal.of == "instance" else signal.of
    if owner not in order.subject:
        raise out_of_scope(order, f"it can retract {order.signal} only for one of its own {owner}s")
    subject = order.subject[owner]
    if owner == "tenant" and is_stand_in(subject):
        # A site's evidence bears on all its targets, whoever's they are.
        if not (sites := whole_sites_in(order.scope or ())):
            raise out_of_scope(order, "it cannot retract the evidence of a whole site")
        order = replace(order, scope=sites)
    _check_target(order, [owner], subject, summary)
