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


def is_within(scope: Scope | None, other: Scope | None) -> bool:
    """Tells whether the other scope surely takes in all that this one does, whatever the inventory holds."""
    if scope is None or other is None:
        return other is None
    return all(any(_implies(narrow, wide) for wide in other) for narrow in scope)


def _implies(narrow: tuple[str, ...], wide: tuple[str, ...]) -> bool:
    """Each matcher of `wide` must be one of `narrow`, or match the one value that `narrow` allows."""
    given = compiled(narrow).each
    values = {matcher.label: matcher.value for matcher in given if matcher.operator == "="}
    texts = {(matcher.label, matcher.operator, matcher.value) for matcher in given}
    return all(
        matcher.match(values)
        if matcher.label in values
        else (matcher.label, matcher.operator, matcher.value) in texts
        for matcher in compiled(wide).each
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
