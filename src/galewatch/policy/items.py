"""An *item* is the part of a target that an action is for: one unit, one disk or one instance.

A kind has items if it takes parameters from labels, or has `target: instance`. An item is written as the JSON
of its labels, so it can be a key anywhere. The actions of all other kinds have the empty item, `WHOLE`.
"""

from collections.abc import Mapping
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from galewatch.policy.schema import Action, Params, Policy

Item = str

WHOLE: Item = ""
OTHERS: Item = "{}"
"""Stands for each item that is not known to have fired. The evidence keeps no labels of those."""
UNNAMED: Item = '{"":""}'
"""Stands for the series that have a symptom, and lack a label."""
INSTANCE, HOST = "=instance", "=host"
"""In place of labels' names, for what the inventory says of an instance."""


def item_of(labels: Mapping[str, str]) -> Item:
    return msgspec.json.encode(labels, order="sorted").decode()


@lru_cache(4096)
def labels_in(item: Item) -> Mapping[str, str]:
    return msgspec.json.decode(item, type=dict[str, str]) if item else {}


def overlap(one: Item, other: Item) -> bool:
    """Whether they agree on every label that both have. `WHOLE` overlaps all."""
    theirs = labels_in(other)
    return all(theirs.get(label, value) == value for label, value in labels_in(one).items())


def sources_of(action: Action) -> dict[str, str]:
    """The label behind each parameter that an item fills in. Empty for a kind with no items, and an undo."""
    sources = {name: param.label for name, param in action.params.items() if param.label}
    return sources | {"instance": INSTANCE, "host": HOST} if action.aimed_at == "instance" else sources


def with_split_patterns(policy: Policy) -> Policy:
    signals = dict(policy.signals)
    for action in policy.actions.values():
        labels = {param.label for param in action.params.values() if param.label}
        for condition in policy.members(action.when[0].condition):
            if (signal := signals[name := policy.conditions[condition].signal]).pattern:
                signals[name] = replace(signal, split_by=tuple(sorted(labels.union(signal.split_by))))
    return replace(policy, signals=signals)


def params_of(sources: Mapping[str, str], item: Item) -> Params:
    return {name: labels_in(item)[label] for name, label in sources.items()}
