"""What a new policy asks of replaced versions, and the old one did not. Never asked is not well.

Each verdict is put in doubt by the new standards. It is then taken again, if traces can still tell.
"""

import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from galewatch.evidence.conditions.strictness import ALL_LEADS, Blur, blur_between
from galewatch.evidence.conditions.tables import rules_for
from galewatch.evidence.deploys.ledger import Ledger, Stay
from galewatch.evidence.deploys.releases import Failure, History, Notice, Shares
from galewatch.evidence.deploys.traces import Trace
from galewatch.policy.schema import Policy

_NO_SERIES = -1
"""For a condition that nobody asked about when an instance left. No sample or retraction names it."""
_UNREAD = Blur(ALL_LEADS)
_Traces = dict[str, list[Trace]]


class Unasked:
    def __init__(
        self, old: Policy, new: Policy, was: Shares, now: Shares, names: dict[str, list[str]]
    ) -> None:
        """`names` has the conditions that take over each old one's failures and traces."""
        self._old, self._new, self._now = old, new, now
        self._forerunners = {heir: name for name, heirs in names.items() for heir in heirs}
        self._old_rules = {name: rules_for(old, old.conditions[name].signal, name) for name in was}
        self._new_rules = {name: rules_for(new, new.conditions[name].signal, name) for name in now}
        same_signals = {name for name, one in new.signals.items() if old.signals.get(name) == one}
        self._traced = {name for name in now if was and new.conditions[name].signal in same_signals}
        """Those whose tables have traces from before the edit."""

    def put_in_doubt(
        self, history: History, ledger: Ledger, labels: Mapping[str, str]
    ) -> tuple[History, Ledger]:
        """Of a service with these labels. Both already have the new policy's names."""
        blurs = {name: its for name in self._now if (its := self._blur(name, labels)) != Blur()}
        standards = [
            (name, share)
            for name, shares in self._now.items()
            for share in shares
            if name in blurs and blurs[name].unsure
        ]
        if blurs:
            departed = tuple(_stay_blurred(one, blurs) for one in ledger.departed)
            early = {slot: _blurred(its, blurs) for slot, its in ledger.early.items()}
            ledger = replace(ledger, departed=departed, early=early)
        doubted = tuple(self._doubted(one, standards) for one in history)
        return doubted, ledger if doubted == history else ledger.due_by(0.0)

    def _blur(self, name: str, labels: Mapping[str, str]) -> Blur:
        if name not in self._traced or (forerunner := self._forerunners.get(name)) is None:
            return _UNREAD
        old, new = self._old.conditions[forerunner], self._new.conditions[name]
        if old.signal != new.signal:
            return _UNREAD
        return blur_between(
            self._old_rules[forerunner][old.choice_for(labels)], self._new_rules[name][new.choice_for(labels)]
        )

    def _doubted(self, notice: Notice, standards: list[tuple[str, float]]) -> Notice:
        if (verdict := notice.before) is None:
            return notice
        failed = {
            (one.condition, one.share) for one in verdict.failing if one.version in (None, verdict.version)
        }
        doubts = [
            Failure(name, version, share=share)
            for name, share in standards
            if (name, share) not in failed
            for version in dict.fromkeys([None, *(one.version for one in verdict.headcounts)])
        ]
        if not doubts:
            return notice
        verdict = replace(
            verdict, doubted=tuple(dict.fromkeys([*verdict.doubted, *doubts])), only_waits=False
        )
        if any(one.condition not in self._traced for one in doubts):  # An empty table would seem well.
            verdict = replace(verdict, is_final=True, settles_at=-math.inf)
        return replace(notice, before=verdict)


def _stay_blurred(stay: Stay, blurs: dict[str, Blur]) -> Stay:
    stay = stay.unpacked()
    return replace(
        stay,
        traces=_blurred(stay.traces, blurs, stay.signs),
        early=stay.early and _blurred(stay.early, blurs),
        series=dict.fromkeys(blurs, _NO_SERIES) | stay.series,
        rows={name: its for name, its in stay.rows.items() if not blurs.get(name, Blur()).unsure},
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
