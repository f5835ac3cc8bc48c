"""0.7.0 had its rows' traces in another place."""

from typing import Any

import numpy as np

from galewatch.native.layouts import converted, row_type
from galewatch.native.table_memory import EARLIER_MAX, EARLIER_MIN
from galewatch.policy.schema import Policy


def move_traces(instance_period: dict[str, Any], policy: Policy) -> None:
    """A departed instance's rows are stored as bare bytes. The trace lay before the buffer."""
    for name, stored in instance_period["rows"].items():
        new = row_type(min(max(policy.conditions[name].samples - 1, EARLIER_MIN), EARLIER_MAX))
        names = [one for one in new.names or () if one != "trace"]
        names.insert(names.index("value"), "trace")
        rows = np.frombuffer(stored, [(one, new[one]) for one in names])
        instance_period["rows"][name] = converted(rows, new).tobytes()
