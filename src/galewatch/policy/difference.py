"""What would change if one policy or inventory replaced another: by meaning, not by line."""

from collections.abc import Iterator
from typing import Any

import msgspec
import xxhash

from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy


class FieldChange(msgspec.Struct, frozen=True):
    path: tuple[str, ...]
    old: Any
    """None if it is added."""
    new: Any
    """None if it is removed."""


def policy_changes(old: Policy, new: Policy) -> list[FieldChange]:
    def readable(policy: Policy) -> object:
        fields = msgspec.to_builtins(policy)
        for rule in fields["rules"].values():
            if "zone_data" in rule:
                rule["zone_data"] = xxhash.xxh32_hexdigest(rule["zone_data"].encode())
        return fields

    return list(_changes((), readable(old), readable(new)))


def inventory_changes(old: Inventory, new: Inventory) -> list[FieldChange]:
    def by_id(inventory: Inventory) -> dict[str, dict[str, Any]]:
        sections = msgspec.to_builtins(inventory).items()
        return {section: {item.pop("id"): item for item in items} for section, items in sections}

    return list(_changes((), by_id(old), by_id(new)))


def _changes(path: tuple[str, ...], old: object, new: object) -> Iterator[FieldChange]:
    if old == new:
        return
    if isinstance(old, dict) and isinstance(new, dict):
        for name in old | new:
            yield from _changes((*path, name), old.get(name), new.get(name))
    else:
        yield FieldChange(path, old, new)
