"""Tells a recovery from an outage, since an alert also resolves when its subject dies.

A target's *sign of life* is the newest `ts` among its series and its instances' that have reported for
`resolved_for_s` without a pause, alerts aside. It is 0 if none has, and minus infinity if the target has
never sent a sample.

A host's or a tenant's instances are in any shard, so their signs are those of the last survey. A survey
covers only the targets that have an alert, so its cost does not grow with the fleet. That loses nothing: a
sign must be newer than the alert's end, so no survey from before the alert could have shown one.
A fold that stands alone leaves signs out of its surveys, and looks for itself.
"""

import math
from collections.abc import Iterable, Mapping

import numpy as np

from galewatch.evidence.conditions.conditions import ConditionReading
from galewatch.evidence.conditions.silence import LONG_AGO
from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.fleet import SIGN, SLOT, FleetView
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.native.library import Floats, Integers
from galewatch.policy.schema import Subject, Target
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

NOT_STEADY = 0.0


def awaited_targets(tables: Tables, unsure_facts: Iterable[int]) -> dict[Target, bytes]:
    """Returns `FleetView.awaited` for these tables' alerts, and for the series of these facts."""
    world, found = tables.world, dict[Target, list[Integers]]()
    subjects = [
        (world.signal_of(series) or "", np.array([world.subject_of(series)])) for series in unsure_facts
    ]
    for signal, _, table in tables:
        if table.native.has_had_alerts and not table.rule.meter:
            rows = table.stirring_rows
            subjects.append((signal, rows["slot"][origin_of(rows["variant"]) == Origin.ALERT]))
    for signal, slots in subjects:
        if (of := world.policy.signals[signal].of) == "instance":
            of, slots = "host", world.catalog.instances["host"].take(slots)
        if of != "service" and len(slots):
            found.setdefault(of, []).append(slots)
    return {of: np.unique(np.concatenate(found[of])).astype(SLOT).tobytes() for of in sorted(found)}


def surveyed_signs(tables: Tables, awaited: Mapping[Target, bytes]) -> dict[Target, bytes]:
    """Returns `FleetView.signs`, as far as these tables show them."""
    found = {}
    for of, packed in awaited.items():
        targets = np.frombuffer(packed, SLOT).astype(np.int64)
        instances, places = _instances_among(tables.world, of, targets)
        signs = _signs(tables, of, targets)
        np.maximum.at(signs, places, _signs(tables, "instance", instances))
        found[of] = signs.astype(SIGN).tobytes()
    return found


def _instances_among(world: World, of: Target, targets: Integers) -> tuple[Integers, Integers]:
    """Returns the instances of some hosts or tenants, and for each the place of its own in `targets`."""
    live = world.topology.live("instance")
    owners = world.catalog.instances["host" if of == "host" else "service"].take(live)
    owners = owners if of == "host" else world.topology.columns["tenant"].take(owners)
    is_among = np.isin(owners, targets, kind="table")
    return live[is_among], targets.searchsorted(owners[is_among])


def _signs(tables: Tables, of: Subject, slots: Integers) -> Floats:
    """Returns the signs that some subjects' own series show."""
    policy, signs = tables.world.policy, np.full(len(slots), -math.inf)
    used = [tables.any_of(signal) for signal in tables.by_signal if policy.signals[signal].of == of]
    used = [table for table in used if not table.is_unused]
    for table in used:
        np.maximum(signs, table.sampled(slots, LONG_AGO, policy.resolved_for_s), out=signs)
    for table in used:
        unsteady = np.flatnonzero(signs == -math.inf)
        signs[unsteady[table.sampled(slots.take(unsteady)) > -math.inf]] = NOT_STEADY
    return signs


class SignsOfLife:
    def __init__(self, view: FleetView, stands_alone: bool) -> None:
        self._stands_alone = stands_alone
        self._awaited = {of: np.frombuffer(slots, SLOT) for of, slots in view.awaited.items()}
        self._signs = {of: np.frombuffer(signs, SIGN).copy() for of, signs in view.signs.items()}

    def save(self) -> dict[Target, bytes]:
        return {of: signs.tobytes() for of, signs in self._signs.items()}

    def follow(self, touched: Touched) -> None:
        """Whatever leaves the inventory is new if it comes back."""
        for of, signs in self._signs.items():
            for slot in touched.left[of]:
                if (place := self._place_of(of, slot)) is not None:
                    signs[place] = -math.inf

    def _place_of(self, of: Target, slot: int) -> int | None:
        if (awaited := self._awaited.get(of)) is None:
            return None
        place = int(awaited.searchsorted(SLOT.type(slot)))
        return place if place < len(awaited) and awaited.item(place) == slot else None

    def recovery_is_unproven(
        self, tables: Tables, series: int, reading: ConditionReading, time: float
    ) -> bool:
        if reading.resolved_ts == -math.inf:
            return False
        if time < reading.resolved_ts + tables.world.policy.resolved_for_s:
            return True
        return not _is_steady(self._last(tables, series), tables, reading.resolved_ts, time)

    def is_in_touch(self, tables: Tables, series: int, since: float, time: float) -> bool:
        """Whether a series' subject shows no sign of an outage that could have resolved its alert at `since`.
        One that has never sent a sample can show none."""
        return (last := self._last(tables, series)) == -math.inf or _is_steady(last, tables, since, time)

    def _last(self, tables: Tables, series: int) -> float:
        """Returns the sign of the series' target. An instance goes by its host."""
        world = tables.world
        subject = world.policy.signals[world.signal_of(series) or ""].of
        of: Target = "host" if subject == "instance" else subject
        if (slot := world.targets[of].get(world.subject_name(series, of))) is None:
            return -math.inf
        if of != "service" and not self._stands_alone:
            return NOT_STEADY if (place := self._place_of(of, slot)) is None else self._signs[of].item(place)
        of_instances = _signs(tables, "instance", world.topology.instances_of(of, slot))
        return float(of_instances.max(initial=_signs(tables, of, np.array([slot])).item()))


def _is_steady(sign: float, tables: Tables, since: float, time: float) -> bool:
    return since < sign and time <= sign + tables.world.policy.unknown_after_s
