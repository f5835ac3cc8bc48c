"""Gives the rows of a 0.6.0 checkpoint their debts, as plain MessagePack data.

0.6.0 knew only whether a row was firing. One that a silence or an edit had since left unknown may owe a
healthy run too, and does if an action is in force on its target.
"""

from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np

from galewatch.evidence.conditions.tables import StoredTable
from galewatch.evidence.unlabelled import awaited_slots
from galewatch.native.layouts import CLEAR, FIRES, OWES
from galewatch.policy.world import Need, World


def debts_from_0_6_0(observed: dict[str, Any], world: World, in_force: Iterable[Need]) -> None:
    acted_on = awaited_slots(world, in_force, "firing")
    records = bytearray(observed["records"])
    for table in msgspec.convert(observed["tables"], list[StoredTable]):
        rows = table.rows.read(memoryview(records))
        is_suspect = (rows["state"] != CLEAR) & (rows["base_state"] != CLEAR)
        owes = (rows["flags"] & FIRES != 0) | is_suspect & np.isin(
            rows["slot"], acted_on.get(table.condition, [])
        )
        rows["flags"][owes] |= OWES
    observed["records"] = bytes(records)
