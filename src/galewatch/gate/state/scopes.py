"""Tells which targets lie within a scope, the share of the fleet for which a token may give orders."""

from collections.abc import Mapping

from galewatch.gate.records import Scope
from galewatch.matchers import compiled
from galewatch.policy.source_labels import SHOWN_SITE, other_values


def in_scope(scope: Scope | None, labels: Mapping[str, str]) -> bool:
    """Tells whether a target with these labels matches one of the scope's selectors. None covers all."""
    return scope is None or any(compiled(selector).match(labels) for selector in scope)


def surely_in_scope(scope: Scope | None, labels: Mapping[str, str] | None) -> bool:
    """Tells whether an order with this scope may be carried out on a target.

    `labels` is None for a target that the inventory lacks, since nobody can say whose that is. If a label is
    in doubt, both of its values must match.
    """
    if scope is None or labels is None:
        return scope is None
    others = {**labels, **other_values(labels)}
    return any(
        all(matcher.match(labels) and matcher.match(others) for matcher in compiled(selector).each)
        for selector in scope
    )


def whole_sites_in(scope: Scope) -> Scope:
    """Returns the selectors that tell targets apart by nothing but their site."""
    return tuple(
        selector
        for selector in scope
        if all(matcher.label == SHOWN_SITE for matcher in compiled(selector).each)
    )


def scope_in_words(scope: Scope) -> str:
    return " or ".join(", ".join(selector) for selector in scope)
