"""Doubts what the scrapes since the last seal of 0.9.0 say of instances that have left. See `rows.py`."""

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.strictness import ALL_LEADS, Blur
from galewatch.evidence.deploys.storage.histories import Histories
from galewatch.evidence.deploys.storage.ledger import InstancePeriod
from galewatch.evidence.deploys.storage.unasked import period_blurred
from galewatch.evidence.deploys.traces import LATE_S
from galewatch.native.layouts import FIRING
from galewatch_compat.from_0_9.rows import changed_by_presumption

_UNKNOWN = Blur(ALL_LEADS, keeps_failures=False)


def doubt_departed_instances(histories: Histories, sealed_at: int) -> None:
    """One that fired or recovered since the seal may have done so only by an HA pair's copies.

    No action of 0.9.0 shows which. So its past is unknown, and the verdicts that read it are taken again.
    """
    for series in list(histories.ledgers):
        ledger = histories.ledgers.peek(series)
        departed, left_at = list(ledger.departed), []
        for place, period in enumerate(map(histories.pasts.opened, ledger.departed)):
            if blurs := dict.fromkeys(_conditions_in_doubt(histories, period, sealed_at), _UNKNOWN):
                departed[place] = period_blurred(period, blurs)
                left_at.append(period.left)
        if not left_at:
            continue
        histories.put(series, replace(ledger, departed=tuple(departed)).due_by(0.0))
        if history := histories.by_series.get(series):
            histories.by_series[series] = tuple(
                replace(notice, before=None)
                if notice.before and notice.before.end >= min(left_at) - LATE_S
                else notice
                for notice in history
            )


def _conditions_in_doubt(histories: Histories, period: InstancePeriod, sealed_at: int) -> list[str]:
    return [
        name
        for name, table, _ in histories.pasts.judged["instance"]
        if any(one.state == FIRING for trace in period.traces.get(name, ()) for one in trace.stretches)
        and changed_by_presumption(np.frombuffer(period.rows.get(name, b""), table.row_type), sealed_at).any()
    ]
