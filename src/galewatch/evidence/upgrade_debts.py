"""Gives the rows of a 0.6.0 checkpoint their debts, as plain MessagePack data.

0.6.0 knew only whether a row was firing. One that a silence or an edit had since left unknown may owe a
healthy run too, and does if an action is in force on its target.
"""

from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np

from galewatch.evidence.observations import Observations
from galewatch.evidence.tables import StoredTable
from galewatch.evidence.variants import PLAIN, Origin, origin_of
from galewatch.native.layouts import CLEAR, FIRES, OWES, POOLED
from galewatch.policy.world import Need, World

HANDOVER_S = 900.0
"""Gateways of the earlier release may store events for so long after the last entry that it confirmed."""


def debts_from_0_6_0(observed: dict[str, Any], world: World, in_force: Iterable[Need]) -> None:
    acted_on: dict[str, list[int]] = {}
    """The slots of each condition on which an action rests."""
    for need in filter(world.knows, in_force):
        action = world.policy.actions[need.kind]
        for premise in (premise for premise in action.when if premise.state == "firing"):
            signal = world.policy.conditions[premise.condition].signal
            series = world.series_about(signal, action.target, need.target)
            acted_on.setdefault(premise.condition, []).extend(map(world.subject_of, series))
    records = bytearray(observed["records"])
    for table in msgspec.convert(observed["tables"], list[StoredTable]):
        rows = table.rows.read(memoryview(records))
        is_suspect = (rows["state"] != CLEAR) & (rows["base_state"] != CLEAR)
        owes = (rows["flags"] & FIRES != 0) | is_suspect & np.isin(
            rows["slot"], acted_on.get(table.condition, [])
        )
        rows["flags"][owes] |= OWES
    observed["records"] = bytes(records)


def await_labels(seen: Observations, time: float) -> None:
    """Up to 0.6.0 all plain events had one variant, and so had all OTLP scopes. So a row's sender may come
    under another from now on. The first takes the row, unless that is still heard after the hand-over."""
    until = time + HANDOVER_S
    for _, _, table in seen.tables:
        rows = table.rows[: table.native.used]
        is_plain = (rows["variant"] == PLAIN) & (rows["pod"] == 0)
        may_be_pooled = (is_plain | (origin_of(rows["variant"]) == Origin.SCRAPE)) & (rows["heard"] > 0)
        rows["flags"][may_be_pooled] |= POOLED
        rows["until"][may_be_pooled & (rows["pod"] == 0)] = until
    for series, its in seen.facts.items():
        seen.facts[series] = tuple(msgspec.structs.replace(one, unscoped_until=until) for one in its)
