"""What the evidence now says of one target, for a person who asks why. It changes nothing."""

import math
from typing import Literal, get_args

import msgspec
import numpy as np

from galewatch.evidence.conditions.conditions import FIRING, UNKNOWN, ConditionReading
from galewatch.evidence.deploys.census import Census, Censuses
from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises, Symptoms, explaining_fact
from galewatch.native.layouts import DEPTH, Records
from galewatch.policy.schema import Clearing, Condition, Target, Threshold
from galewatch.policy.sites.stand_ins import is_stand_in
from galewatch.policy.world import Need

SERIES_SHOWN_MAX = 64

Shown = Literal["firing", "unknown", "pending", "clear", "never"]
_rank = get_args(Shown).index
"""Several series together have the first of their states."""


class Point(msgspec.Struct, frozen=True):
    position: int
    ts: float
    value: float


class SeriesView(msgspec.Struct):
    labels: dict[str, str] | None
    """None if only the log has them."""
    state: Shown
    value: float | None
    ts: float
    position: int
    """Of its newest sample."""
    service: str | None
    host: str | None
    signal: str
    fires: Threshold | None
    clears: Clearing | None
    """The thresholds that hold for this series, after any override. A silence has none."""
    recent: list[Point]
    """Its last few values, as the condition read them: for a counter, the rates."""
    instance: str | None = None


class ConditionView(msgspec.Struct, frozen=True):
    state: Shown
    series: list[SeriesView]
    declared: Condition


class NeedView(msgspec.Struct, frozen=True):
    is_selected: bool
    symptoms: Symptoms | None
    look_alike: str | None
    notices: tuple[DeployNotice, ...]
    outnumbered: tuple[str, ...] = ()
    """The conditions that could not bear their premises out, whatever their unknown instances did."""


class Portrait(msgspec.Struct, frozen=True):
    of: Target
    labels: dict[str, str]
    conditions: dict[str, ConditionView]
    needs: dict[str, NeedView]
    """By kind."""


def portray(observations: Observations, of: Target, target: str) -> Portrait:
    """The inventory must have the target."""
    world, policy = observations.world, observations.world.policy
    is_site = of == "tenant" and is_stand_in(target)
    needs = [] if is_site else world.needs_on(of, target)
    read = {premise.condition for need in needs for premise in policy.actions[need.kind].when}
    subjects = (of, "instance") if of == "service" else ("site",) if is_site else (of,)
    conditions = {
        name: _condition(observations, name, world.series_about(one.signal, of, target))
        for name, one in policy.conditions.items()
        if name in read or policy.signals[one.signal].about in subjects
    }
    views = {need.kind: _need(observations, need) for need in needs}
    return Portrait(of, world.topology.labels_of(of, target), conditions, views)


def _need(observations: Observations, need: Need) -> NeedView:
    # Censuses of its own, so that a question leaves nothing in those that the gate keeps.
    premises = Premises(need, observations, observations.time, Censuses(observations).of(need))
    because, _ = explaining_fact(need, observations)
    shared = () if need.kind in observations.world.sources else premises.censuses  # An item needs no share.
    outnumbered = tuple(one.premise.condition for one in shared if _is_outnumbered(one))
    return NeedView(premises.is_selected, premises.symptoms(), because, premises.notices, outnumbered)


def _is_outnumbered(census: Census) -> bool:
    unheard = sum(not census.was_heard(series) for series in census.instances)
    return bool(census.unknown) and len(census.witnesses) + census.unknown + unheard < census.enough


def _condition(observations: Observations, name: str, numbers: list[int]) -> ConditionView:
    readings = {series: observations.reading(series, name) for series in numbers}
    worst = sorted(numbers, key=lambda one: _rank(_state(readings[one], readings[one].toward is FIRING)))
    views = [
        view
        for series in worst[:SERIES_SHOWN_MAX]
        for member in observations.members(series, name)
        for view in _variants(observations, *member)
    ]
    is_pending = any(view.state == "pending" for view in views)
    states = sorted((_state(one, is_pending) for one in readings.values()), key=_rank)
    views.sort(key=lambda view: _rank(view.state))
    declared = observations.world.policy.conditions[name]
    return ConditionView(states[0] if states else "never", views[:SERIES_SHOWN_MAX], declared)


def _variants(observations: Observations, series: int, name: str) -> list[SeriesView]:
    table, slot = observations.tables.by_condition[name], observations.tables.slots.item(series)
    choice = table.choices.item(slot) if len(table.rules) > 1 else 0
    condition, views = observations.world.policy.conditions[name].alternatives()[choice], []
    _, (service,), (host,), _ = observations.world.catalog.names_of(np.array([series]))
    (instance,) = observations.world.catalog.instance_ids_of(np.array([series]))
    about = service, host, condition.signal
    for row, one in zip(table.copy_rows(np.array([slot])), observations.variants(series, name), strict=False):
        if condition.silent_for_s:  # Its table keeps no real values.
            value, is_pending = None, one.reading.heard <= table.quiet_since
        else:
            is_pending = condition.fires.met_by(value := row["value"].item(-1))
        state, position = _state(one.reading, is_pending), row["position"].item(-1)
        fires, clears, recent = (
            (None, None, []) if value is None else (condition.fires, condition.clears, _recent(row))
        )
        reading = one.labels, state, value, one.reading.heard, position
        views.append(SeriesView(*reading, *about, fires, clears, recent, instance))
    return views


def _recent(row: Records) -> list[Point]:
    points = map(Point, *(row[name][-DEPTH:].tolist() for name in Point.__struct_fields__))
    return [point for point in points if math.isfinite(point.ts) and math.isfinite(point.value)]


def _state(reading: ConditionReading, is_pending: bool) -> Shown:
    if reading.state is FIRING:
        return "firing"
    if reading.heard == -math.inf:
        return "never"
    return "unknown" if reading.state is UNKNOWN else "pending" if is_pending else "clear"
