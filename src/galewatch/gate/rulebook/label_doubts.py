"""Finds the labels in doubt on which a selector depends, and words the reason for holding back."""

from galewatch.matchers import compiled
from galewatch.policy.source_labels import may_match, other_values


def deciding_labels(selector: tuple[str, ...], labels: dict[str, str]) -> set[str]:
    """Returns the labels in doubt on which it depends whether the selector matches."""
    if not may_match(matchers := compiled(selector), labels):
        return set()
    other = labels | other_values(labels)
    return {matcher.label for matcher in matchers.each if matcher.match(labels) != matcher.match(other)}


def doubt_reason(labels: dict[str, str], label: str) -> str:
    values = f"{labels.get(label, '')!r} or {other_values(labels)[label]!r}"
    return (
        f"the label {label} of {labels['id']} is {values}, depending on targets that Prometheus may have yet"
        " to list. It is settled when they are listed, or after ten minutes"
    )
