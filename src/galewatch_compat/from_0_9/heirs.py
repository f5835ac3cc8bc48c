"""Up to 0.9.0 a condition had one table. One that now has a second, for heirs, starts it as a copy."""

from typing import Any

import msgspec
import zstandard

from galewatch.evidence.conditions.heirs import second_tables
from galewatch.policy.schema import Policy


def add_tables_for_heirs(state: dict[str, Any]) -> None:
    world = zstandard.decompress(state["world"])
    names = second_tables(msgspec.msgpack.decode(world, type=tuple[Policy, msgspec.Raw, int])[0])
    for section, partition in state.items():
        if section.startswith("partition") and (tables := partition.get("observed", {}).get("tables")):
            shared = [table for table in tables if table["condition"] in names]
            tables += [table | {"condition": names[table["condition"]]} for table in shared]
