"""0.7.0 did not look for second exporters, and had its rows' traces in another place."""

from typing import Any

import numpy as np

from galewatch.evidence.observations import Observations
from galewatch.native.layouts import ALWAYS, YOUNG, converted, row_type
from galewatch.native.table import EARLIER_MAX, EARLIER_MIN
from galewatch.policy.schema import Policy


def look_for_second_exporters(seen: Observations) -> None:
    """Each row then does so at its next sample, as a new one would."""
    for _, _, table in seen.tables:
        if table.rule.debts_move != ALWAYS:
            rows = table.rows[: table.native.used]
            rows["flags"][rows["heard"] > 0] |= YOUNG


def move_traces(stay: dict[str, Any], policy: Policy) -> None:
    """A departed instance's rows are stored as bare bytes. The trace lay before the buffer."""
    for name, stored in stay["rows"].items():
        new = row_type(min(max(policy.conditions[name].samples - 1, EARLIER_MIN), EARLIER_MAX))
        names = [one for one in new.names or () if one != "trace"]
        names.insert(names.index("value"), "trace")
        rows = np.frombuffer(stored, [(one, new[one]) for one in names])
        stay["rows"][name] = converted(rows, new).tobytes()
