"""What a new policy or override asks of replaced versions, and the old one did not. Never asked is not well.

Each verdict is put in doubt by the new standards. It is then taken again, if traces can still tell.
"""

import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from galewatch.evidence.conditions.strictness import ALL_LEADS, Blur, blur_between
from galewatch.evidence.conditions.tables import Tables, rules_for
from galewatch.evidence.deploys.releases import DeployNotice, History, Shares, VersionFailure
from galewatch.evidence.deploys.storage.ledger import InstancePeriod, VersionLedger
from galewatch.evidence.deploys.traces import Trace, traces_at
from galewatch.policy.schema import Policy

_NO_SERIES = -1
"""For a condition that nobody asked about when an instance left. No sample or retraction names it."""
_UNREAD = Blur(ALL_LEADS)
_Traces = dict[str, list[Trace]]


class Unasked:
    def __init__(
        self, old: Policy, tables: Tables, was: Shares, now: Shares, names: dict[str, list[str]]
    ) -> None:
        """`names` has the conditions that take over each old one's failures and traces."""
        new = tables.world.policy
        self._old, self._new, self._now, self._tables = old, new, now, tables
        self._former_signals = {heir: name for name, heirs in names.items() for heir in heirs}
        self._old_rules = {name: rules_for(old, old.conditions[name].signal, name) for name in was}
        self._new_rules = {name: rules_for(new, new.conditions[name].signal, name) for name in now}
        same_signals = {name for name, one in new.signals.items() if old.signals.get(name) == one}
        self._traced = {name for name in now if was and new.conditions[name].signal in same_signals}
        """Those whose tables have traces from before the edit."""

    def put_in_doubt(
        self, history: History, ledger: VersionLedger, service: str
    ) -> tuple[History, VersionLedger]:
        """Both already have the new policy's names."""
        labels = self._tables.world.topology.labels_of("service", service)
        blurs = {name: its for name in self._now if (its := self._blur(name, labels)) != Blur()}
        read_from = {
            name: self._read_from(name, service) for name, its in blurs.items() if history and its is _UNREAD
        }
        return _put_in_doubt(history, ledger, self._now, blurs, read_from)

    def _read_from(self, name: str, service: str) -> float:
        """When its traces begin. An earlier edit may have declared the signal only lately."""
        if name not in self._traced:
            return math.inf
        tables, signal = self._tables, self._new.conditions[name].signal
        slots = tables.slots_of(tables.world.series_about(signal, "service", service)).tolist()
        traces = (one for its in traces_at(tables.with_heirs[name], slots) for one in its)
        return min((one.stretches[0].first for one in traces if one.stretches), default=math.inf)

    def _blur(self, name: str, labels: Mapping[str, str]) -> Blur:
        if name not in self._traced or (former_signal := self._former_signals.get(name)) is None:
            return _UNREAD
        old, new = self._old.conditions[former_signal], self._new.conditions[name]
        if old.signal != new.signal:
            return _UNREAD
        return blur_between(
            self._old_rules[former_signal][old.choice_for(labels)],
            self._new_rules[name][new.choice_for(labels)],
        )


def after_relabelling(
    history: History,
    ledger: VersionLedger,
    tables: Tables,
    shares: Shares,
    service: str,
    old: Mapping[str, str],
) -> tuple[History, VersionLedger]:
    """For a service that had the labels `old`, and may now come under other overrides."""
    world, blurs = tables.world, {}
    new = world.topology.labels_of("service", service)
    for name in shares:
        was, now = map(world.policy.conditions[name].choice_for, (old, new))
        rules = tables.with_heirs[name].rules
        if was != now and (blur := blur_between(rules[was], rules[now])) != Blur():
            blurs[name] = blur
    return _put_in_doubt(history, ledger, shares, blurs, {})


def _put_in_doubt(
    history: History,
    ledger: VersionLedger,
    shares: Shares,
    blurs: dict[str, Blur],
    read_from: Mapping[str, float],
) -> tuple[History, VersionLedger]:
    standards = [
        (name, share) for name, its in shares.items() for share in its if name in blurs and blurs[name].unsure
    ]
    if blurs:
        departed = tuple(period_blurred(one, blurs) for one in ledger.departed)
        early = {slot: _blurred(its, blurs) for slot, its in ledger.early.items()}
        ledger = replace(ledger, departed=departed, early=early)
    doubted = tuple(_doubted(one, standards, read_from) for one in history)
    return doubted, ledger if doubted == history else ledger.due_by(0.0)


def _doubted(
    notice: DeployNotice, standards: list[tuple[str, float]], read_from: Mapping[str, float]
) -> DeployNotice:
    if (verdict := notice.before) is None:
        return notice
    failed = {(one.condition, one.share) for one in verdict.failing if one.version in (None, verdict.version)}
    doubts = [
        VersionFailure(name, version, share=share)
        for name, share in standards
        if (name, share) not in failed
        for version in dict.fromkeys([None, *(one.version for one in verdict.headcounts)])
    ]
    if not doubts:
        return notice
    verdict = replace(verdict, doubted=tuple(dict.fromkeys([*verdict.doubted, *doubts])), only_waits=False)
    # An empty table would seem well.
    if any(read_from.get(one.condition, -math.inf) >= verdict.end for one in doubts):
        verdict = replace(verdict, is_final=True, settles_at=-math.inf)
    return replace(notice, before=verdict)


def period_blurred(instance_period: InstancePeriod, blurs: dict[str, Blur]) -> InstancePeriod:
    instance_period = instance_period.unpacked()
    return replace(
        instance_period,
        traces=_blurred(instance_period.traces, blurs, instance_period.signs),
        early=instance_period.early and _blurred(instance_period.early, blurs),
        series=dict.fromkeys(blurs, _NO_SERIES) | instance_period.series,
        rows={name: its for name, its in instance_period.rows.items() if not blurs.get(name, Blur()).unsure},
    ).packed()


def _blurred(traces: _Traces, blurs: dict[str, Blur], signs: Iterable[Trace] = ()) -> _Traces:
    """A condition that has no traces here may have fired whenever the instance reported anything."""
    heard, found = [one for its in (*traces.values(), signs) for one in its], dict(traces)
    for name, blur in blurs.items():
        found[name] = [one if one.is_alert else _trace_blurred(one, blur) for one in traces.get(name, ())]
        if blur is _UNREAD and all(one.is_alert for one in found[name]):
            found[name] += (_trace_blurred(one, blur._replace(keeps_failures=False)) for one in heard)
    return found


def _trace_blurred(trace: Trace, blur: Blur) -> Trace:
    known = ((one, *blur.of(one.leads, one.state)) for one in trace.stretches)
    return replace(
        trace, stretches=tuple(replace(one, leads=leads, state=state) for one, leads, state in known)
    )
