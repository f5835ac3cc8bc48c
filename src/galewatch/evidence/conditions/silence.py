"""Questions about the whole fleet's silence. None takes a step of Python for a healthy series."""

import math
from collections.abc import Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.conditions.conditions import FIRING, ConditionReading, reading_of
from galewatch.evidence.conditions.tables import Tables
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import lengthened
from galewatch.policy.schema import Subject, Target
from galewatch.policy.sites.names import UNNAMED, entry_at
from galewatch.policy.topology import Touched

STRANGERS_MIN = 6
"""So many bad samples, each of a variant not seen before or again, show a label that never repeats."""
STRANGERS_FOR_S = 30.0
"""They must also go on for this long, since one scrape may well bring many new variants."""
BEHIND_PAGE_S = 60.0
UNHEARD_PAGE_S = 86400.0
LONG_AGO = 1.0
_PIECE = 8192
"""Columns for so many instances stay in the cache, and need no fresh pages."""


def hosts_heard(tables: Tables, time: float) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """By slot: whether some series of the host or of its instances is reporting, and whether some once did
    and all have ended. Alerts do not count."""
    world, unknown_after_s = tables.world, tables.world.policy.unknown_after_s
    newest = np.full(len(world.catalog.hosts), -math.inf)
    # One live series is enough for a host, and its own are far fewer than its instances'.
    for of, hosts in ("host", np.arange(len(newest))), ("instance", world.catalog.instances["host"]):
        for signal in tables.by_signal:
            if world.policy.signals[signal].of == of and not (table := tables.any_of(signal)).is_unused:
                table.hear_owners(np.asarray(hosts, np.int64), newest, LONG_AGO, unknown_after_s, time)
    is_heard = newest + unknown_after_s >= time
    return is_heard, (newest > -math.inf) & ~is_heard


def silent_series(tables: Tables, time: float) -> dict[str, tuple[int, int]]:
    """By `entry_at` of each signal that a condition reads, and each site: how many series are silent, and how
    many have ever reported. Alerts do not count. A named site from which none has reported is left out."""
    sites, counts = tables.world.topology.sites, {}
    for signal, silent, is_heard in silent_slots(tables, time):
        if not sites.has_named:
            counts[signal] = len(silent), int(np.count_nonzero(is_heard))
            continue
        by_slot = lengthened(sites.by_slot(tables.world.policy.signals[signal].of), len(is_heard), 0)
        silent_at, heard_at = (
            np.bincount(by_slot.take(slots), minlength=len(sites.names)).tolist()
            for slots in (silent, np.flatnonzero(is_heard))
        )
        for site, silent_count, heard_count in zip(sites.names, silent_at, heard_at, strict=True):
            if heard_count or site == UNNAMED:
                counts[entry_at(signal, site)] = silent_count, heard_count
    return counts


def silent_slots(tables: Tables, time: float) -> Iterator[tuple[str, Integers, NDArray[np.bool_]]]:
    """Yields each signal that a condition reads, its silent slots, and which slots have ever reported."""
    policy = tables.world.policy
    for signal in dict.fromkeys(condition.signal for condition in policy.conditions.values()):
        table = tables.any_of(signal)
        newest = table.sampled(np.arange(len(table.first)))
        is_heard = newest > -math.inf
        yield signal, np.flatnonzero(is_heard & (newest + policy.unknown_after_s < time)), is_heard


def lost_firing(tables: Tables, time: float) -> list[int]:
    series = tables.world.series
    return sorted({one for signal, _, table in tables for one in series[signal][table.lost(time)].tolist()})


def behind(tables: Tables, time: float) -> list[int]:
    """The series that have long been kept from firing, because their senders are catching up."""
    series, for_s = tables.world.series, min(BEHIND_PAGE_S, tables.world.policy.unknown_after_s / 2)
    slots = ((signal, table.behind(time, for_s)) for signal, _, table in tables)
    return sorted({number for signal, found in slots for number in series[signal][found].tolist()})


def unheard(tables: Tables, time: float) -> list[int]:
    """The heartbeats that are overdue, and were last heard before an edit changed what they are. Such a
    subject has no row to fire in, since it may have been left out on purpose."""
    found = set[int]()
    for condition, table in tables.of_silence.items():
        due = time - table.rule.silent_for_s
        slots = table.recorded_at_least("heard", due - UNHEARD_PAGE_S)
        slots = slots[(table.first[slots] == 0) & (table.recorded("heard", slots) < due)]
        found.update(tables.world.series[tables.world.policy.conditions[condition].signal][slots].tolist())
    return sorted(found)


def crowded(tables: Tables, time: float) -> list[int]:
    unknown_after_s, found = tables.world.policy.unknown_after_s, set[int]()
    for signal, _, table in tables:
        if table.is_unused:
            continue
        slots = table.recorded_at_least("strangers", STRANGERS_MIN)
        full = table.recorded_at_least("overflowed", time - unknown_after_s)
        if not len(slots) and not len(full):
            continue
        first, last = (table.recorded(name, slots) for name in ("strangers_from", "strangers_to"))
        # One doubtful step of a counter is over after a window.
        lasting_s = min(
            STRANGERS_FOR_S, unknown_after_s / 2, table.rule.window_s if table.rule.meter else math.inf
        )
        is_lasting = (last - first >= lasting_s) & (time <= last + unknown_after_s)
        found.update(tables.world.series[signal][slots[is_lasting]].tolist())
        if table.rule.meter:  # It cannot tell which of the counters that find no room are bad.
            found.update(tables.world.series[signal][full].tolist())
        for slot in full[table.firing[full] != 0].tolist():
            if reading_of(table.read(slot, time)).state is not FIRING:  # It has too many pods to count.
                found.add(tables.world.series[signal].item(slot))
    return sorted(found)


def signs_of_life(tables: Tables) -> dict[Target, bytes]:
    """For each host and tenant, by slot: the newest `ts` among its series and its instances' that have
    reported for `resolved_for_s` without a pause, alerts aside. 0 if none has, and minus infinity if it has
    never sent a sample."""
    world, topology = tables.world, tables.world.topology
    live, owners = topology.live("instance"), world.catalog.instances
    hosts, tenants = (_signs(tables, of, np.arange(world.catalog.subjects(of))) for of in ("host", "tenant"))
    for start in range(0, len(live), _PIECE):
        of_instances = _signs(tables, "instance", instances := live[start : start + _PIECE])
        np.maximum.at(hosts, owners["host"].take(instances), of_instances)
        services = owners["service"].take(instances)
        np.maximum.at(tenants, topology.columns["tenant"].take(services), of_instances)
    return {"host": hosts.astype("<f8").tobytes(), "tenant": tenants.astype("<f8").tobytes()}


def _signs(tables: Tables, of: Subject, slots: Integers) -> Floats:
    """As `signs_of_life`, by the subjects' own series alone."""
    policy, signs = tables.world.policy, np.full(len(slots), -math.inf)
    its = [tables.any_of(signal) for signal in tables.by_signal if policy.signals[signal].of == of]
    its = [table for table in its if not table.is_unused]
    for table in its:
        np.maximum(signs, table.sampled(slots, LONG_AGO, policy.resolved_for_s), out=signs)
    for table in its:
        unsteady = np.flatnonzero(signs == -math.inf)
        signs[unsteady[table.sampled(slots.take(unsteady)) > -math.inf]] = 0.0
    return signs


class SignsOfLife:
    """Tells a recovery from an outage, since an alert also resolves when its subject dies.

    A host's or a tenant's instances are in any shard, so their signs are those of the last survey. A fold
    that stands alone leaves them out of its surveys, and looks for itself.
    """

    def __init__(self, surveyed: Mapping[Target, bytes]) -> None:
        self._surveyed = {of: np.frombuffer(its, "<f8").copy() for of, its in surveyed.items()}

    def save(self) -> dict[Target, bytes]:
        return {of: its.tobytes() for of, its in self._surveyed.items()}

    def follow(self, touched: Touched) -> None:
        """Whatever leaves the inventory is new if it comes back."""
        for of, signs in self._surveyed.items():
            if left := touched.left[of]:
                signs[[slot for slot in left if slot < len(signs)]] = -math.inf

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
        """Of the series' target. An instance goes by its host."""
        world = tables.world
        subject = world.policy.signals[world.signal_of(series) or ""].of
        of: Target = "host" if subject == "instance" else subject
        if (slot := world.targets[of].get(world.subject_name(series, of))) is None:
            return -math.inf
        if (signs := self._surveyed.get(of)) is not None:
            return signs.item(slot) if slot < len(signs) else -math.inf
        of_instances = _signs(tables, "instance", world.topology.instances_of(of, slot))
        return float(of_instances.max(initial=_signs(tables, of, np.array([slot])).item()))


def _is_steady(sign: float, tables: Tables, since: float, time: float) -> bool:
    return since < sign and time <= sign + tables.world.policy.unknown_after_s
