"""A scraper repeats every service's version for ever. Where nothing has happened since the last repeat, the
next is only noted: no timeline is derived, and nothing is judged.

Its verdict could matter only after a rollback, and is a stand-in that says that all was well. Late samples or
a retraction have that judged in full, as they would any other.
"""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import TYPE_CHECKING

from msgspec.structs import replace

from galewatch.evidence import timeline
from galewatch.evidence.ledger import BLANK, NO_ROLLOUT, Ledger
from galewatch.evidence.releases import History, Notice, Verdict, is_mere_repeat
from galewatch.evidence.traces import Trace, traces_of
from galewatch.native.layouts import FIRING, FORGOTTEN

if TYPE_CHECKING:
    from galewatch.evidence.observations import Observations


def take_if_idle(series: int, new: Notice, position: int, seen: Observations) -> bool:
    """Whether it was such a repeat. The log is at `position`."""
    history, ledger = seen.histories.by_series.get(series, ()), seen.histories.ledgers.get(series, BLANK)
    if not (_follows_a_calm_repeat(history, new) and _has_rested(series, last := history[-1], ledger, seen)):
        return False
    assert last.before
    repeat = replace(
        new,
        before=Verdict(new.version, last.before.start, new.ts),
        progress=last.progress,
        crashed_at=last.crashed_at,
        counts_from=last.counts_from,
    )
    seen.histories.by_series[series] = timeline.arranged((*history, repeat), ledger.shown)[0]
    seen.note(series, position)
    return True


def _follows_a_calm_repeat(history: History, new: Notice) -> bool:
    if not is_mere_repeat(history) or (last := history[-1]).version != new.version:
        return False
    if last.sent_ts in (None, new.sent_ts) or last.last_ts >= new.ts or last.never_ready:
        return False
    verdict = last.before
    return verdict is not None and not (verdict.failing or verdict.seeming or verdict.doubted)


def _has_rested(series: int, last: Notice, ledger: Ledger, seen: Observations) -> bool:
    """Whether its rollout is in order, and no symptom of the service has fired since that notice."""
    world, service = seen.world, seen.world.subject_name(series, "service")
    slot, topology = world.targets["service"][service], world.topology
    rollout = ledger.rollouts.get(last.version, NO_ROLLOUT)
    if (
        min(rollout.unready_since, rollout.cut_short_since) < math.inf
        or (ledger.shown and ledger.shown[-1].time >= last.ts)
        or (
            topology.lists_instances(slot)
            and not timeline.is_mostly_ready(topology.census(slot), last.version)
        )
        or (
            ledger.departed
            and _has_fired(last.ts, (its for one in ledger.departed for its in one.traces.values()))
        )
    ):
        return False
    for name in seen.deploys.shares:
        its = world.series_about(world.policy.conditions[name].signal, "service", service)
        if not (changed_at := max(map(seen.changed_at, its), default=0)):
            continue
        if any(map(seen.fires, its)):
            return False
        table = seen.tables.by_condition[name]
        if changed_at > last.position and _has_fired(
            last.ts, traces_of(table, seen.tables.slots_of(its)).values()
        ):
            return False
    return True


def _has_fired(since: float, traces: Iterable[list[Trace]]) -> bool:
    stretches = (one for its in traces for trace in its for one in trace.stretches)
    return any(one.last >= since and one.state in (FIRING, FORGOTTEN) for one in stretches)
