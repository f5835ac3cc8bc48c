"""0.7.0 did not look for second exporters."""

from galewatch.evidence.observations import Observations
from galewatch.native.layouts import ALWAYS, YOUNG


def look_for_second_exporters(seen: Observations) -> None:
    """Each row then does so at its next sample, as a new one would."""
    for _, _, table in seen.tables:
        if table.rule.debts_move != ALWAYS:
            rows = table.rows[: table.native.used]
            rows["flags"][rows["heard"] > 0] |= YOUNG
