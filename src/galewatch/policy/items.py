"""An *item* is the part of a target that an action is for: one unit, one disk or one instance.

A kind has items if it takes parameters from labels, or has `target: instance`. An item is written as the JSON
of its labels, so it can be a key anywhere. The actions of all other kinds have the empty item, `WHOLE`.
"""

from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache

import msgspec
from msgspec.structs import replace

from galewatch.policy.schema import Action, Params, Policy, Premise

Item = str

WHOLE: Item = ""
OTHERS: Item = "{}"
"""Stands for the series that have a symptom, and whose labels are not known, as after an edit."""
UNNAMED: Item = '{"":""}'
"""Stands for the series that have a symptom, and lack a label."""
INSTANCE, HOST = "=instance", "=host"
"""In place of labels' names, for what the inventory says of an instance."""


def item_of(labels: Mapping[str, str]) -> Item:
    return msgspec.json.encode(labels, order="sorted").decode()


@lru_cache(4096)
def labels_in(item: Item) -> Mapping[str, str]:
    return msgspec.json.decode(item, type=dict[str, str]) if item else {}


@lru_cache(4096)
def unit_of(item: Item) -> Item:
    """Its labels, less those that say which instance it is."""
    if INSTANCE not in (labels := labels_in(item)):
        return item
    values = {label: value for label, value in labels.items() if label not in (INSTANCE, HOST)}
    return item_of(values) if values else WHOLE


def overlap(one: Item, other: Item) -> bool:
    """Whether they agree on every label that both have. `WHOLE` overlaps all."""
    theirs = labels_in(other)
    return all(theirs.get(label, value) == value for label, value in labels_in(one).items())


def sources_of(action: Action) -> dict[str, str]:
    """The label behind each parameter that an item fills in. Empty for a kind with no items, and an undo."""
    sources = {name: param.label for name, param in action.params.items() if param.label}
    return sources | {"instance": INSTANCE, "host": HOST} if action.aimed_at == "instance" else sources


def _signals_of(premises: Iterable[Premise], policy: Policy) -> set[str]:
    return {policy.conditions[name].signal for one in premises for name in policy.members(one.condition)}


def _label_readers(policy: Policy) -> Iterator[tuple[Action, Action, set[str]]]:
    """Each kind with parameters from labels, and each undo of one. With it come that kind and the labels."""
    for reader in policy.actions.values():
        action = policy.actions[reader.undoes] if reader.undoes else reader
        if labels := {param.label for param in action.params.values() if param.label}:
            yield reader, action, labels


def itemised_signals(policy: Policy) -> set[str]:
    """Those that are read by a kind with parameters from labels, or by its undo."""
    return {signal for reader, _, _ in _label_readers(policy) for signal in _signals_of(reader.when, policy)}


def always_labelled_signals(policy: Policy) -> set[str]:
    """The itemised signals other than a first premise's. An item may never have fired there, so only the
    labels of healthy series can tell its own from another's."""
    return {
        signal
        for reader, action, _ in _label_readers(policy)
        for signal in _signals_of(reader.when, policy) - _signals_of(action.when[:1], policy)
    }


def with_split_patterns(policy: Policy) -> Policy:
    signals = dict(policy.signals)
    for reader, _, labels in _label_readers(policy):
        for name in _signals_of(reader.when, policy):
            if (signal := signals[name]).pattern:
                signals[name] = replace(signal, split_by=tuple(sorted(labels.union(signal.split_by))))
    return replace(policy, signals=signals)


def params_of(sources: Mapping[str, str], item: Item) -> Params:
    return {name: labels_in(item)[label] for name, label in sources.items()}
