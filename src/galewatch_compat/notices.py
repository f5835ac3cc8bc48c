"""Brings stored deploy notices from earlier layouts to today's. It works on plain MessagePack data."""

import math
from typing import Any

import msgspec

from galewatch.evidence.deploys.releases import (
    ANY_CONDITION,
    DeployNotice,
    Headcount,
    Proof,
    Verdict,
    VersionFailure,
    Wait,
    bounded,
    longest,
)
from galewatch.evidence.deploys.storage.histories import rollback_symptoms
from galewatch.evidence.deploys.storage.ledger import (
    InstancePeriod,
    Lingering,
    Shown,
    VersionLedger,
    VersionRollout,
)
from galewatch.evidence.deploys.traces import Stretch, Trace
from galewatch.evidence.deploys.updates.timeline import UNREADY_S
from galewatch.native.layouts import FIRING
from galewatch.policy.world import World

Plain = dict[str, Any]

SURELY_SERVED_S = 900.0
"""Under 0.5.0, a version that was left in place for so long."""


def notices_from_0_5_0(notices: dict[int, list[list[Any]]], world: World) -> dict[int, list[Plain]]:
    """To 0.6.0's layout. 0.5.0 knew no instance's version, and watched no rollout. Nor did it note whether a
    sample spoke of a version, so that is left open for one that was soon replaced."""
    upgraded = {}
    for series, history in notices.items():
        service, conditions = world.subject_name(series, "service"), world.policy.conditions
        headcounts = [
            {
                "condition": name,
                "version": None,
                "count": len(world.series_about(conditions[name].signal, "service", service)),
            }
            for name in rollback_symptoms(world.policy)
        ]
        upgraded[series] = [
            {
                "version": version,
                "ts": ts,
                "position": position,
                "sent_ts": sent_ts,
                "failing": [{"condition": name} for name in failing],
                "proofs": [
                    dict(zip(("condition", "series", "positions", "dated"), one, strict=True))
                    for one in proofs
                ],
                "headcounts": headcounts if position else [],
                "never_heard": None if sent_ts else False,
            }
            for version, ts, position, sent_ts, failing, proofs in history
        ]
    return upgraded


class _OldNotice(msgspec.Struct, frozen=True):
    """0.6.0 wrote on the newest notice whatever it concluded."""

    version: str
    ts: float
    position: int
    sent_ts: float | None = None
    failing: tuple[VersionFailure, ...] = ()
    proofs: tuple[Proof, ...] = ()
    headcounts: tuple[Headcount, ...] = ()
    progress: float = -math.inf
    never_ready: bool = False
    never_heard: bool | None = False
    left_failing: tuple[VersionFailure, ...] = ()
    unready_since: float = math.inf
    cut_short: int = 0
    cut_short_since: float = math.inf
    had_reported: bool = False
    counts_from: float = -math.inf
    lingering: tuple[Lingering, ...] = ()


def notices_from_0_6_0(observed: Plain, world: World) -> None:
    """Each deploy keeps its position, by which vetoes, actions and excuses refer to it."""
    old = msgspec.convert(observed["notices"], dict[int, list[_OldNotice]])
    notices, ledgers = {}, {}
    for series, history in old.items():
        stints = _stints(history)
        notices[series] = _timeline(stints)
        version = bounded(world.topology.version_of(world.subject_name(series, "service")))
        ledgers[series] = _ledger(stints, version, observed["time"])
    plain = msgspec.msgpack.decode(msgspec.msgpack.encode((notices, ledgers)))
    observed["notices"], observed["ledgers"] = plain


def _stints(history: list[_OldNotice]) -> list[list[_OldNotice]]:
    """A deploy was known by its first notice in order of `ts`. A repeat that came sooner would rename it."""
    stints = [history[:1]]
    for notice in history[1:]:
        if notice.version != stints[-1][0].version:
            stints.append([notice])
        elif notice.position > stints[-1][0].position:
            stints[-1].append(notice)
    return stints


def _timeline(stints: list[list[_OldNotice]]) -> list[DeployNotice]:
    found, before = list[DeployNotice](), stints[0]
    for stint, end in zip(stints, [*(its[0].ts for its in stints[1:]), math.inf], strict=True):
        for old in stint:
            first, never_heard = before[0], before[-1].never_heard
            if never_heard is None and old.ts - first.ts >= SURELY_SERVED_S:
                never_heard = False
            verdict = Verdict(
                first.version,
                first.ts,
                old.ts,
                old.failing,
                heard=None if never_heard is None else not never_heard,
                proofs=old.proofs,
                headcounts=old.headcounts,
                is_final=True,
            )
            found.append(
                DeployNotice(
                    old.version,
                    old.ts,
                    old.position,
                    old.sent_ts,
                    before=verdict if found else None,
                    progress=old.progress,
                    never_ready=old.never_ready,
                    unready_since=old.unready_since,
                    crashed_at=old.unready_since
                    if old.unready_since + UNREADY_S <= end < math.inf
                    else math.inf,
                    cut_short_since=old.cut_short_since,
                    counts_from=longest([Wait(ANY_CONDITION, old.counts_from)]),
                )
            )
            before = stint
    return found


def _ledger(stints: list[list[_OldNotice]], in_inventory: str, time: float) -> VersionLedger:
    rollouts, last = {}, stints[-1][-1]
    for stint, end in zip(stints, [*(its[0].ts for its in stints[1:]), math.inf], strict=True):
        old = stint[-1]
        rollouts[old.version] = VersionRollout(
            progress=max(one.progress for one in stint),
            ready_until=-math.inf if old.never_ready else min(end, max(time, old.ts)) + 1e-3,
            unready_since=old.unready_since,
            unready_until=end if old.unready_since < math.inf else math.inf,
            cut_short=old.cut_short,
            cut_short_since=old.cut_short_since,
            counts_from=longest([Wait(ANY_CONDITION, old.counts_from)]),
        )
    notices = [one for stint in stints for one in stint][1:]
    firsts = [stint[0] for stint in stints[1:]]
    # An undated deploy was no echo of an earlier notice, so the inventory had got past all of those.
    undated = max((at for at, one in enumerate(firsts) if one.sent_ts is None), default=0)
    shown = firsts[:undated] + [one for one in firsts if one.version == in_inventory][-1:]
    reported = [one.ts - 1e-3 for one in notices if one.never_heard]
    return VersionLedger(
        shown=tuple(
            Shown(one.version, one.ts, one.position) for one in notices if one.sent_ts is None or one in shown
        ),
        rollouts=rollouts,
        departed=tuple(
            _failing_stay(failure, -2 - 2 * at - which)
            for at, failure in enumerate(last.left_failing)
            for which in (0, 1)
        ),
        lingering=tuple(one for notice in notices for one in notice.lingering),
        reported=min([*reported, time if last.had_reported else math.inf]),
    )


def _failing_stay(failure: VersionFailure, slot: int) -> InstancePeriod:
    """Stands for one of a version's last instances, which were failing when they left."""
    left = failure.came_by
    trace = Trace((Stretch(left - 1, left - 1, 0, 0.0, 1, FIRING, FIRING),), left - 1, has_ended=True)
    traces, series = {failure.condition: [trace]}, {failure.condition: 0}
    return InstancePeriod(slot, failure.version, True, True, left=left, among=2, traces=traces, series=series)
