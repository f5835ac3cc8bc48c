"""Each service's timeline and ledger, which `deploys.py` fills, and how they pass to a new policy."""

from __future__ import annotations

import heapq
import math
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.deploys.releases import (
    DeployNotice,
    Headcount,
    History,
    Proof,
    Shares,
    Standard,
    Verdict,
    VersionFailure,
    bounded,
    longest,
)
from galewatch.evidence.deploys.storage.instance_periods import InstanceHistoryReader, read_departures_alike
from galewatch.evidence.deploys.storage.ledger import (
    BLANK,
    InstancePeriod,
    Lingering,
    ResidualErrors,
    VersionLedger,
    VersionRollout,
)
from galewatch.evidence.deploys.storage.ledgers import Ledgers
from galewatch.evidence.deploys.storage.packed_store import PackedStore
from galewatch.evidence.deploys.storage.unasked import Unasked
from galewatch.evidence.deploys.storage.unlisted import Unlisted
from galewatch.evidence.rations import Rations
from galewatch.evidence.stored.numbers import FleetNumbers
from galewatch.policy.partitions import partition_of
from galewatch.policy.schema import Condition, Policy

T = TypeVar("T")
Waiting = TypeVar("Waiting", DeployNotice, VersionRollout)
_Review = tuple[float, str]
"""When a service is to be judged again, and its name."""

_decode_timeline = msgspec.msgpack.Decoder(History).decode
_FIELD_NAMES = msgspec.msgpack.encode(
    [record.__struct_fields__ for record in (VersionFailure, Proof, Headcount, Verdict, DeployNotice)]
)


def timeline_store() -> PackedStore[History]:
    """A timeline's old verdicts cannot be dropped, since they tell which version is the last good one. So
    timelines are compressed."""
    return PackedStore(_decode_timeline, (), _FIELD_NAMES)


def rollback_standards(policy: Policy) -> list[tuple[str, str, float]]:
    """Each kind of rollback, a condition that it rests on, and the share of instances that make it fail."""
    return [
        (kind, premise.condition, premise.on_more_than)
        for kind, action in policy.actions.items()
        for premise in action.when
        if action.reverts_deploy_within_s is not None and premise.state == "firing"
    ]


def rollback_symptoms(policy: Policy) -> Shares:
    standards = rollback_standards(policy)
    return {
        name: tuple(sorted({share for _, its, share in standards if its == name})) for _, name, _ in standards
    }


def longest_window_s(policy: Policy) -> float:
    """For how long after a deploy some kind of rollback may revert it."""
    return max((one.reverts_deploy_within_s or 0 for one in policy.actions.values()), default=0)


class Histories:
    """Each service's timeline and ledger, by its deploy series. One with nothing to tell has no entry."""

    def __init__(self, tables: Tables, numbers: FleetNumbers, rations: Rations) -> None:
        self.world, self.rations = tables.world, rations
        self.pasts = InstanceHistoryReader(tables, numbers, rollback_symptoms(tables.world.policy))
        self.by_series, self.ledgers = timeline_store(), Ledgers()
        self._with_holes: set[int] = set()
        """It has each series whose ledger has holes, and may have others."""
        self.unlisted = Unlisted(rations)
        self._reviews: list[_Review] = []
        """A heap, which may also hold times that no longer stand."""
        self._overdue: dict[int, list[_Review]] = {}
        """Likewise by partition, of those whose time has come."""

    def partition_of(self, series: int) -> int:
        return partition_of("service", self.world.subject_name(series, "service"))

    def series_of(self, service: str) -> int | None:
        """None if the policy has no signal for deploys."""
        signal = self.world.deploy_signal
        return self.world.series[signal].item(self.world.targets["service"][service]) if signal else None

    def of(self, service: str) -> History:
        history = self.by_series.get(self.series_of(service) or -1)
        return history or (DeployNotice(bounded(self.world.topology.version_of(service)), -math.inf, 0),)

    def undated(self) -> dict[str, float]:
        """Finds the services where a notice with no time bars a rollback of the current version, and says
        when the last such notice of each arrived."""
        found = {}
        self._with_holes = {series for series in self._with_holes if self.ledgers.peek(series).holes}
        for series in sorted(self._with_holes) if longest_window_s(self.world.policy) else ():
            if arrivals := [hole.ts for hole in self.ledgers.peek(series).holes if hole.is_undated]:
                later = {notice.version for notice in self.by_series.peek(series) if notice.ts > arrivals[-1]}
                if len(later) < 2:
                    found[self.world.subject_name(series, "service")] = arrivals[-1]
        return found

    def put(self, series: int, ledger: VersionLedger, is_in_use: bool = True) -> None:
        """Stores a ledger, which must have the service's calm moves if there are any."""
        if ledger.review_at != math.inf and ledger.review_at != self.ledgers.written.peek(series).review_at:
            heapq.heappush(self._reviews, (ledger.review_at, self.world.subject_name(series, "service")))
        if ledger.holes:
            self._with_holes.add(series)
        if not ledger.departed and ledger == BLANK:
            self.ledgers.pop(series, None)
        elif is_in_use:
            self.ledgers[series] = ledger
        else:
            self.ledgers.put_away(series, ledger)

    def write_calm_moves(self, series: int) -> None:
        """Call it when a service stirs in a way that need not change its ledger."""
        if series in self.ledgers.calm:
            self.put(series, self.ledgers.outline(series))

    def tidy(self, time: float) -> None:
        self.by_series.tidy(time)
        self.ledgers.tidy(time)

    def forget(self, series: int) -> bool:
        """Whether it had a timeline."""
        if series in self.ledgers:
            del self.ledgers[series]
        if has_timeline := series in self.by_series:
            del self.by_series[series]
        return has_timeline

    def take_due(self, time: float, is_rationed: bool) -> dict[int, tuple[str, VersionLedger]]:
        """Returns each service whose review has come, and its ledger. A partition has only so many."""
        self.ledgers.drop_lapsed_moves(time)
        while self._reviews and self._reviews[0][0] <= time:
            review = heapq.heappop(self._reviews)
            heapq.heappush(self._overdue.setdefault(partition_of("service", review[1]), []), review)
        due: dict[int, tuple[str, VersionLedger]] = {}
        for partition, heap in list(self._overdue.items()):
            end = len(due) + (self.rations.most(partition, "reviews") if is_rationed else len(heap))
            while heap and len(due) < end:
                review_at, service = heapq.heappop(heap)
                slot = self.world.targets["service"].get(service)
                if slot is None or not (signal := self.world.deploy_signal):
                    continue
                ledger = self.ledgers.get(series := self.world.series[signal].item(slot))
                if ledger.review_at == review_at:
                    due[series] = service, ledger
            if not heap:
                del self._overdue[partition]
        return due

    def detach_from_tables(self, new: Policy) -> None:
        """Call it before the tables follow a new policy, which may read the departed's rows otherwise."""
        old = self.world.policy
        is_same = rollback_symptoms(old) == rollback_symptoms(new) and read_departures_alike(old, new)
        is_same = is_same and longest_window_s(old) == longest_window_s(
            new
        )  # That says which moves are calm.
        for series in () if is_same else self.ledgers:
            if (ledger := self.ledgers.peek(series)).departed or ledger.joined:
                self.put(series, self.pasts.detached(ledger), is_in_use=False)

    def carry(self, old: Histories, tables: Tables) -> None:
        """Takes over what was kept under another policy."""
        before, world, self.unlisted = old.world, self.world, old.unlisted
        was, now = rollback_symptoms(before.policy), rollback_symptoms(world.policy)
        names = {name: [name] if name in now else [one for one in now if one not in was] for name in was}
        conditions = before.policy.conditions, world.policy.conditions
        kept = was.keys() & now.keys()
        signals = {name: conditions[0][name].signal for name in kept}
        same_alerts = {
            name
            for name, its in signals.items()
            if its == conditions[1][name].signal and before.policy.signals[its] == world.policy.signals[its]
        }
        is_same = was == now and all(
            name in same_alerts and conditions[0][name] == conditions[1][name] for name in kept
        )
        same_layout = {name for name in kept if _layout(conditions[0][name]) == _layout(conditions[1][name])}
        if world.deploy_signal == before.deploy_signal and is_same:
            self.by_series, self.ledgers, self._reviews = old.by_series, old.ledgers, old._reviews
            self._overdue, self._with_holes = old._overdue, old._with_holes
            return
        heirs = _heirs(before.policy, world.policy, names)
        # A new condition may read the same rule as any old one.
        waits = {name: [one for one in now if one == name or one not in was] for name in was}
        unasked = Unasked(before.policy, tables, was, now, names)
        for series in sorted(old.by_series.keys() | old.ledgers.keys()):
            if (moved := self.series_of(service := before.subject_name(series, "service"))) is None:
                continue
            history = tuple(
                _notice_renamed(_waits_renamed(one, waits), names, heirs, same_alerts)
                for one in old.by_series.get(series, ())
            )
            ledger = _leftovers_renamed(self.pasts.detached(old.ledgers.peek(series)), waits)
            departed = tuple(_stay_renamed(one, names, same_layout) for one in ledger.departed)
            early = {slot: _renamed(its, names) for slot, its in ledger.early.items()}
            ledger = replace(ledger, departed=departed, early=early)
            history, ledger = unasked.put_in_doubt(history, ledger, service)
            if history:
                self.by_series[moved] = history
            self.put(moved, ledger)


def _heirs(old: Policy, new: Policy, names: dict[str, list[str]]) -> dict[Standard, list[Standard]]:
    """The standards that take over each old one's failures. A kind keeps its own, and a new kind takes those
    of the nearest share."""
    heirs: dict[Standard, list[Standard]] = {
        (name, None): [(one, None) for one in its] for name, its in names.items()
    }
    for kind, name, share in rollback_standards(new):
        for was in (one for one, its in names.items() if name in its):
            choices = (one for one in rollback_standards(old) if one[1] == was)
            *_, nearest = min((its_kind != kind, abs(its - share), its) for its_kind, _, its in choices)
            heirs.setdefault((was, nearest), []).append((name, share))
    return heirs


def _notice_renamed(
    notice: DeployNotice,
    names: dict[str, list[str]],
    heirs: dict[Standard, list[Standard]],
    same_alerts: set[str],
) -> DeployNotice:
    """A version that was failing is no better because rollbacks now rest on another condition or share.

    But the traces of `same_alerts` still tell when an alert ended, which may yet be heard."""
    if (verdict := notice.before) is None:
        return notice

    def inherited(among: tuple[VersionFailure, ...]) -> tuple[VersionFailure, ...]:
        found = (
            replace(one, condition=name, share=share)
            for one in among
            for name, share in heirs.get((one.condition, one.share), ())
        )
        return tuple(dict.fromkeys(found))

    fields = {
        field: tuple(
            replace(one, condition=name)
            for one in getattr(verdict, field)
            for name in names.get(one.condition, ())
        )
        for field in ("proofs", "unwell", "headcounts")
    }
    fields |= {field: inherited(getattr(verdict, field)) for field in ("failing", "seeming", "doubted")}
    is_traced = verdict.proofs and all(
        one.by_alert and one.condition in same_alerts for one in verdict.proofs
    )
    has_failed = any(one.version in (None, verdict.version) for one in verdict.failing)
    is_final = verdict.is_final or (has_failed and not (verdict.doubted or is_traced))
    calm_to = _renamed(verdict.calm_to, names)
    return replace(notice, before=replace(verdict, **fields, calm_to=calm_to, is_final=is_final))


def _waits_renamed(waiting: Waiting, names: dict[str, list[str]]) -> Waiting:
    waits = (
        one._replace(condition=new)
        for one in waiting.counts_from
        for new in names.get(one.condition, [one.condition])
    )
    return replace(waiting, counts_from=longest(waits))


def _leftovers_renamed(ledger: VersionLedger, names: dict[str, list[str]]) -> VersionLedger:
    """A rule goes on averaging old errors, whatever the condition is now called."""

    def heirs(one: Lingering | ResidualErrors) -> list[str]:
        return names.get(one.condition, [one.condition])

    return replace(
        ledger,
        rollouts={version: _waits_renamed(one, names) for version, one in ledger.rollouts.items()},
        lingering=tuple(one._replace(condition=new) for one in ledger.lingering for new in heirs(one)),
        echoes=tuple(replace(one, condition=new) for one in ledger.echoes for new in heirs(one)),
    )


def _stay_renamed(
    instance_period: InstancePeriod, names: dict[str, list[str]], same_layout: set[str]
) -> InstancePeriod:
    instance_period = instance_period.unpacked()
    traces, early = _renamed(instance_period.traces, names), _renamed(instance_period.early, names)
    rows = {name: its for name, its in instance_period.rows.items() if name in same_layout}
    return replace(
        instance_period, traces=traces, early=early, series=_renamed(instance_period.series, names), rows=rows
    ).packed()


def _layout(condition: Condition) -> object:
    """Conditions that agree in this have rows of one shape, so one's table can read copies of the other's."""
    return condition.samples, condition.out_of, [one.clears.samples for one in condition.alternatives()]


def _renamed(by_condition: dict[str, T], names: dict[str, list[str]]) -> dict[str, T]:
    return {new: its for old, its in by_condition.items() for new in names[old]}
