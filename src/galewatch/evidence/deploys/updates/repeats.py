"""A scraper repeats every service's version for ever. Where nothing has happened since the last repeat, the
next is only noted: no timeline is derived, and nothing is judged.

Its verdict could matter only after a rollback, and is a stand-in that says that all was well, or that the
same instances were still failing. Late samples or a retraction have that judged in full, as they would any
other.
"""

import math
from collections.abc import Iterable
from itertools import takewhile

from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.releases import DeployNotice, History, Shares, Verdict, is_mere_repeat
from galewatch.evidence.deploys.storage.ledger import BLANK, NO_ROLLOUT, VersionLedger
from galewatch.evidence.deploys.traces import Trace, traces_of
from galewatch.evidence.deploys.updates import timeline
from galewatch.evidence.readings import Readings
from galewatch.native.layouts import FIRING, FORGOTTEN


def with_idle_repeat(
    series: int, new: DeployNotice, observations: Readings, shares: Shares | None
) -> History | None:
    """The timeline with this notice, if it is such a repeat. With no `shares` it gets no verdict."""
    history, ledger = (
        observations.histories.by_series.get(series, ()),
        observations.histories.ledgers.get(series, BLANK),
    )
    if not (
        _follows_a_repeat(history, new) and _is_in_order(series, last := history[-1], ledger, observations)
    ):
        return None
    verdict, service = None, observations.world.subject_name(series, "service")
    if shares is not None and not (
        verdict := _same_verdict(service, last, new, ledger, observations, shares)
    ):
        return None
    repeat = replace(
        new,
        before=verdict,
        progress=last.progress,
        crashed_at=last.crashed_at,
        counts_from=last.counts_from,
    )
    return timeline.with_fewer_repeats([*history, repeat])


def _follows_a_repeat(history: History, new: DeployNotice) -> bool:
    if not is_mere_repeat(history) or (last := history[-1]).version != new.version:
        return False
    return not (last.sent_ts in (None, new.sent_ts) or last.last_ts >= new.ts or last.never_ready)


def _is_in_order(series: int, last: DeployNotice, ledger: VersionLedger, observations: Readings) -> bool:
    """Whether its rollout is, and the inventory has kept to its version since that notice."""
    service, topology = observations.world.subject_name(series, "service"), observations.world.topology
    slot, rollout = topology.targets["service"][service], ledger.rollouts.get(last.version, NO_ROLLOUT)
    if min(rollout.unready_since, rollout.cut_short_since) < math.inf:
        return False
    if ledger.holes and ledger.holes[-1].ts >= last.ts:
        return False
    if ledger.shown and ledger.shown[-1].time >= last.ts:
        return False
    return not topology.lists_instances(slot) or timeline.is_mostly_ready(topology.census(slot), last.version)


def _same_verdict(
    service: str,
    last: DeployNotice,
    new: DeployNotice,
    ledger: VersionLedger,
    observations: Readings,
    shares: Shares,
) -> Verdict | None:
    """For the new notice, if the service has stayed well since the last, or has gone on failing as it was."""
    if (verdict := last.before) is None or verdict.seeming or verdict.doubted:
        return None
    if not verdict.failing:
        has_fired = has_fired_since((last.ts, last.position), service, ledger, observations, shares)
        return None if has_fired else Verdict(new.version, verdict.start, new.ts)
    if ledger.departed or ledger.joined or verdict.is_final or verdict.settles_at > -math.inf:
        return None
    fired_at = {one.series: one.positions[1] for one in verdict.proofs}
    for name in shares:
        for one in observations.world.series_about(
            observations.world.policy.conditions[name].signal, "service", service
        ):
            its = observations.numbers.fleet_number(one)
            if observations.fires(one) != (its in fired_at) or observations.changed_at(one) > fired_at.get(
                its, last.position
            ):
                return None
    proofs, unwell = (
        tuple(replace(one, dated=one.dated + new.ts - verdict.end) for one in its)
        for its in (verdict.proofs, verdict.unwell)
    )
    return replace(verdict, end=new.ts, proofs=proofs, unwell=unwell)


def has_fired_since(
    since: Moment, service: str, ledger: VersionLedger, observations: Readings, shares: Shares
) -> bool:
    """Whether a rollback's symptom may have, on any instance that the service has or lately had."""
    (ts, position), world = since, observations.world
    if ledger.departed or ledger.early:
        lately = takewhile(lambda period: period.left >= ts, reversed(ledger.departed))
        departed = map(observations.histories.pasts.opened, lately)
        kept = [*ledger.early.values(), *(its for one in departed for its in (one.traces, one.early))]
        if _show_firing(ts, (traces for its in kept for traces in its.values())):
            return True
    for name in shares:
        series = world.series_about(world.policy.conditions[name].signal, "service", service)
        if not (changed_at := observations.last_changed_at(series)):
            continue
        if observations.firing(series):
            return True
        tables = observations.tables
        if changed_at > position and _show_firing(
            ts, traces_of(tables.with_heirs[name], tables.slots_of(series)).values()
        ):
            return True
    return False


def _show_firing(since: float, traces: Iterable[list[Trace]]) -> bool:
    stretches = (one for its in traces for trace in its for one in trace.stretches)
    return any(one.last >= since and one.state in (FIRING, FORGOTTEN) for one in stretches)
